//! A worker's channel to its node, and the page source that reads through it.

use std::{
    collections::VecDeque,
    fs::File,
    io::{BufReader, BufWriter, Write},
    sync::Arc,
    time::Duration,
};

use lazypage_core::{CompressedPage, PageIndex, PageSet, PageSize, Result, bail, script::RowFates};
use lazypage_executor::{PageSource, PageStamp, SourceSnapshot};
use lazypage_layers::SharedFrames;
use parking_lot::Mutex;

use super::{
    protocol::{
        Job, NodeMessage, READ_BUFFER_BYTES, WorkerEvent, WorkerMessage, encode_message,
        read_message,
    },
    shared_pages::SharedLookup,
    worker_process::replace_cpu_timer,
};

/// Two, so that a read of an interior page does not drop the leaves that were read ahead.
const KEPT_BATCH_COUNT: usize = 2;

/// The worker's end of its socket or pipes.
pub struct Channel {
    reader: BufReader<File>,
    writer: BufWriter<File>,
    /// For the next message.
    read_indexes: Vec<PageIndex>,
    /// Those of the running job.
    row_fates: Option<RowFates>,
}

impl Channel {
    pub fn new(reader: File, writer: File) -> Self {
        Self {
            reader: BufReader::with_capacity(READ_BUFFER_BYTES, reader),
            writer: BufWriter::new(writer),
            read_indexes: Vec::new(),
            row_fates: None,
        }
    }

    /// Buffers an event after which the worker keeps its turn, since a write would wake the node.
    pub fn send_event(&mut self, event: WorkerEvent) -> Result<()> {
        let keeps_turn = matches!(event, WorkerEvent::FinishedInline { has_next_script: true, .. });
        let read_indexes = std::mem::take(&mut self.read_indexes);
        let finished_fates = self.row_fates.take_if(|_| !matches!(event, WorkerEvent::PageMiss(_)));
        let requested_rowids =
            finished_fates.map(|fates| fates.take_requested_rowids()).unwrap_or_default();
        let message = encode_message(&WorkerMessage { read_indexes, requested_rowids, event })?;
        self.writer.write_all(&message)?;
        Ok(if keeps_turn { Ok(()) } else { self.writer.flush() }?)
    }

    pub fn receive_message(&mut self) -> Result<NodeMessage<'static>> {
        read_message(&mut self.reader, usize::MAX)
    }
}

pub struct RemoteSource {
    channel: Arc<Mutex<Channel>>,
    page_size: PageSize,
    snapshot: SourceSnapshot,
    shared_pages: Option<Arc<(Arc<SharedFrames>, SharedLookup)>>,
    /// The latest replies of the node: the first index, and consecutive pages.
    batches: VecDeque<(PageIndex, Vec<CompressedPage>)>,
    read_pages: PageSet,
    cpu_time_per_page: Duration,
}

impl RemoteSource {
    pub fn new(
        channel: Arc<Mutex<Channel>>,
        job: &Job<'_>,
        shared_pages: Option<Arc<(Arc<SharedFrames>, SharedLookup)>>,
    ) -> Self {
        channel.lock().row_fates = Some(job.options.row_fates.clone());
        Self {
            channel,
            page_size: job.page_size,
            snapshot: SourceSnapshot { page_count: job.page_count, version: job.version },
            shared_pages,
            batches: VecDeque::new(),
            read_pages: PageSet::default(),
            cpu_time_per_page: job.cpu_time_per_page,
        }
    }

    /// Frees the received pages.
    pub fn drop_pages(&mut self) {
        (self.shared_pages, self.batches) = Default::default();
    }

    fn find_page(&self, index: PageIndex) -> Option<&CompressedPage> {
        self.batches
            .iter()
            .find_map(|(first, pages)| pages.get(index.checked_sub(*first)? as usize))
    }
}

impl PageSource for RemoteSource {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        Ok(self.snapshot)
    }

    fn find_page_stamp(&mut self, index: PageIndex) -> Option<PageStamp> {
        let ((frames, lookup), mut channel) = (self.shared_pages.as_deref()?, self.channel.lock());
        let stamp = lookup.find_page_stamp(frames, index);
        let stamp =
            stamp.filter(|_| channel.read_indexes.len() + 1 < lookup.max_unreported_count)?;
        channel.read_indexes.extend(self.read_pages.insert(index).then_some(index));
        Some(stamp)
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let mut channel = self.channel.lock();
        channel.read_indexes.extend(self.read_pages.insert(index).then_some(index));
        if let Some(found) = self.find_page(index) {
            return found.decompress_into(page);
        }
        if let Some((frames, lookup)) = self.shared_pages.as_deref()
            && channel.read_indexes.len() < lookup.max_unreported_count
            && lookup.read_page(frames, index, page)
        {
            return Ok(());
        }
        let extension = self.cpu_time_per_page * channel.read_indexes.len() as u32;
        if !extension.is_zero() {
            replace_cpu_timer(replace_cpu_timer(Duration::ZERO) + extension);
        }
        channel.send_event(WorkerEvent::PageMiss(index))?;
        let pages = match channel.receive_message()? {
            NodeMessage::Pages(pages) if !pages.is_empty() => pages,
            _ => bail!(NotResident, "the node did not send page {index}"),
        };
        pages[0].decompress_into(page)?;
        self.batches.truncate(KEPT_BATCH_COUNT - 1);
        self.batches.push_front((index, pages));
        Ok(())
    }
}
