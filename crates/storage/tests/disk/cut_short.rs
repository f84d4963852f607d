//! A log file that has lost its end, where no witness says what it held.

use std::fs;

use tidewater_storage::DiskConfig;

use crate::host::{Host, config, numbered_files};

const LAST: &[u8] = b"the last flush";

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_log_that_is_cut_short_within_its_last_flush_is_known_for_damaged_without_a_witness() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [data, witness] = ["data", "witness"].map(|name| folder.path().join(name));
    let start = || Host::with(DiskConfig { witness: Some(witness.clone()), ..config(&data) }).unwrap();
    let mut host = start();
    host.flush(0, b"first");
    host.flush(1, LAST);
    drop(host);
    fs::remove_dir_all(&witness).unwrap();
    let segment = &numbered_files(&data.join("flush-log"))[0];
    let content = fs::read(segment).unwrap();
    let at = content.windows(LAST.len()).position(|it| it == LAST).unwrap();
    fs::write(segment, &content[..at]).unwrap();

    // On tmpfs a segment grows with its flushes, so a crash can leave it like this.
    let was_prepared = content.len() == 4 << 20;
    for _ in 0..2 {
        assert_eq!(start().recovered.damaged_at, was_prepared.then_some(1));
    }
}
