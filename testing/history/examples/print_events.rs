//! Prints the events of one volume in order, for tracing a violation: `print_events DIR VOLUME`.

use std::io::Write;

use anyhow::{Result, bail};
use lazypage_history::{event::EventBody, read_events};

fn main() -> Result<()> {
    let [_, directory, volume] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("expected the arguments DIR and VOLUME");
    };
    let mut events = Vec::new();
    read_events(directory.as_ref(), |event| {
        if event.volume == *volume && !matches!(event.body, EventBody::PageRead(..)) {
            events.push(event);
        }
    })?;
    events.sort_by_key(|event| event.time);
    let mut output = std::io::BufWriter::new(std::io::stdout().lock());
    Ok(events.iter().try_for_each(|event| writeln!(output, "{} {:?}", event.time, event.body))?)
}
