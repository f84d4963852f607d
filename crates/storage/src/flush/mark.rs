//! The file beside the log's segments that holds its [`Mark`]. It is there from the start, so that its loss shows.

use std::{io, path::Path};

use crate::{error::Fault, log::Mark, sealed_file};

const NAME: &str = "damaged-at";
const NEVER: &str = "never";

pub fn write(log: &Path, damaged_at: Option<u64>) -> io::Result<()> {
    let text = damaged_at.map_or(NEVER.into(), |flush| flush.to_string());
    sealed_file::replace(log, NAME, format!("{text}\n").as_bytes())
}

pub fn read(log: &Path) -> io::Result<Mark> {
    match sealed_file::read(log, NAME) {
        Ok(Some(content)) => Ok(match String::from_utf8_lossy(&content).trim_end() {
            NEVER => Mark::Sound,
            text => text.parse().map_or(Mark::Lost, Mark::DamagedAt),
        }),
        Ok(None) | Err(Fault::Damage(_)) => Ok(Mark::Lost),
        Err(Fault::Disk(error)) => Err(error),
    }
}
