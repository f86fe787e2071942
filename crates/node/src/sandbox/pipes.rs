//! The two pipes between a node and an inline worker.
//!
//! A round trip on them takes half the CPU time of one on a socket. The worker's socket only passes
//! the descriptors. See `journal/decisions/shared-pages.md`.

use std::{
    fs::File,
    io::{ErrorKind, IoSlice, IoSliceMut, PipeReader, PipeWriter, Read, Result, Write},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{ioctl_fionbio, retry_on_intr},
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
    },
};

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(3));

/// The node's ends. A read or write fails with `TimedOut` if it makes no progress for `timeout`.
pub struct NodePipes {
    reader: PipeReader,
    writer: PipeWriter,
    timeout: Option<Timespec>,
}

/// The worker's ends, and the node's shared memory if it has any.
pub struct WorkerDescriptors {
    pub reader: File,
    pub writer: File,
    pub shared_memory: Option<OwnedFd>,
}

impl NodePipes {
    /// Creates the pipes, and sends the [`WorkerDescriptors`] on `socket`.
    pub fn connect(
        socket: &UnixStream,
        shared_memory: Option<BorrowedFd<'_>>,
        timeout: Option<Duration>,
    ) -> Result<Self> {
        let ((worker_reader, writer), (reader, worker_writer)) =
            (std::io::pipe()?, std::io::pipe()?);
        ioctl_fionbio(&writer, true)?;
        let mut descriptors = vec![worker_reader.as_fd(), worker_writer.as_fd()];
        descriptors.extend(shared_memory);
        let mut buffer = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = SendAncillaryBuffer::new(&mut buffer);
        assert!(control.push(SendAncillaryMessage::ScmRights(&descriptors)));
        sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        Ok(Self { reader, writer, timeout })
    }

    /// Returns whether the worker has closed its ends.
    pub fn is_closed(&self) -> bool {
        // A hang-up is reported without being requested.
        let mut pipes = [PollFd::new(&self.reader, PollFlags::empty())];
        poll(&mut pipes, Some(&Timespec::default())) == Ok(1)
    }

    fn wait_until_ready(&self, pipe: &impl AsFd, event: PollFlags) -> Result<()> {
        match retry_on_intr(|| poll(&mut [PollFd::new(pipe, event)], self.timeout.as_ref()))? {
            0 => Err(ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }
}

impl Read for NodePipes {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        self.wait_until_ready(&self.reader, PollFlags::IN)?;
        self.reader.read(buffer)
    }
}

impl Write for NodePipes {
    fn write(&mut self, buffer: &[u8]) -> Result<usize> {
        loop {
            match self.writer.write(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.wait_until_ready(&self.writer, PollFlags::OUT)?;
                }
                result => return result,
            }
        }
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}

impl WorkerDescriptors {
    /// Receives what [`NodePipes::connect`] has sent.
    pub fn receive(socket: &UnixStream) -> Result<Self> {
        let mut buffer = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = RecvAncillaryBuffer::new(&mut buffer);
        recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty())?;
        if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next()
            && let Some((reader, writer)) = descriptors.next().zip(descriptors.next())
        {
            let (reader, writer) = (reader.into(), writer.into());
            return Ok(Self { reader, writer, shared_memory: descriptors.next() });
        }
        Err(std::io::Error::other("the node has sent no pipes"))
    }
}
