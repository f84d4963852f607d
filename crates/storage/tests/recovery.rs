//! What recovery makes of torn, reordered and corrupt writes.

use proptest::{collection::vec, prelude::*};
use tidewater_storage::log::{Geometry, Log, LogFiles, LogWrite, MemoryFiles, write_and_sync};

/// A segment holds two ten-byte flushes and no third.
const UNPADDED: Geometry = Geometry { segment_bytes: 122, block_bytes: 1 };

/// A node's log through many lives.
struct Node {
    files: MemoryFiles,
    log: Log,
    life: u64,
    /// For the next life.
    geometry: Geometry,
    next: u64,
}

impl Node {
    fn new() -> Node {
        let files = MemoryFiles::default();
        let (log, _) = Log::recover(&files, 0, UNPADDED).unwrap();
        Node { files, log, life: 0, geometry: UNPADDED, next: 0 }
    }

    fn with_saved(count: u8) -> Node {
        let mut node = Node::new();
        (0..count).for_each(|fill| node.save(&[fill; 10]));
        node
    }

    fn begin(&mut self, bytes: &[u8]) -> LogWrite {
        self.next += 1;
        self.log.append(self.next - 1, bytes)
    }

    fn save(&mut self, bytes: &[u8]) {
        let write = self.begin(bytes);
        self.land(write);
        self.log.note_ended(self.next - 1);
    }

    fn land(&self, write: LogWrite) {
        write_and_sync(&self.files, &[write]).unwrap();
    }

    fn trim(&mut self, before: u64) {
        self.log.trim(before).into_iter().for_each(|segment| self.files.remove(segment).unwrap());
    }

    fn recover(&mut self) -> Vec<(u64, bytes::Bytes)> {
        self.life += 1;
        let (log, recovered) = Log::recover(&self.files, self.life, self.geometry).unwrap();
        (self.log, self.next) = (log, recovered.next_flush);
        recovered.flushes
    }

    /// The numbers of the flushes that it finds.
    fn restart(&mut self) -> Vec<u64> {
        self.recover().into_iter().map(|(number, _)| number).collect()
    }
}

#[test]
fn a_torn_tail_is_dropped_and_the_log_goes_on() {
    let mut node = Node::with_saved(4);
    node.files.damage(1, |content| content.truncate(content.len() - 1));
    assert_eq!(node.restart(), [0, 1, 2]);
    node.save(b"after");
    assert_eq!(node.restart(), [0, 1, 2, 3]);
}

#[test]
fn a_corrupt_flush_takes_all_later_ones_with_it() {
    let mut node = Node::with_saved(6);
    node.files.damage(1, |content| *content.last_mut().unwrap() ^= 1);
    assert_eq!(node.restart(), [0, 1, 2]);
    assert_eq!(node.files.list().unwrap(), [0, 1]);
}

#[test]
fn a_flipped_bit_in_any_flush_but_the_last_is_known_for_damage_unless_it_costs_nothing() {
    for (segment, byte) in (0..3).flat_map(|segment| (0..108).map(move |byte| (segment, byte))) {
        let mut node = Node::with_saved(7);
        node.files.damage(segment, |content| content[byte] ^= 1);
        let has_lost_some = node.restart().len() < 7;
        assert_eq!(node.files.times_set_aside(), usize::from(has_lost_some), "byte {byte} of segment {segment}");
    }
}

#[test]
fn damage_is_remembered_through_restarts_until_the_log_is_trimmed_past_it() {
    let mut node = Node::with_saved(6);
    let damaged_at = |node: &Node| Log::recover(&node.files.clone(), 9, UNPADDED).unwrap().1.damaged_at;
    node.files.remove(1).unwrap();
    node.restart();
    (0..4).for_each(|_| node.save(&[9; 10]));
    assert_eq!((damaged_at(&node), node.files.times_set_aside()), (Some(2), 1));
    node.trim(5);
    assert_eq!(damaged_at(&node), None);
}

#[test]
fn a_missing_segment_ends_the_log() {
    let mut node = Node::with_saved(6);
    node.files.remove(1).unwrap();
    assert_eq!(node.restart(), [0, 1]);
}

#[test]
fn a_log_whose_start_never_landed_is_not_mistaken_for_a_trimmed_one() {
    let mut node = Node::new();
    let (_never_lands, in_next_segment) = (node.begin(&[0; 80]), node.begin(&[1; 80]));
    node.land(in_next_segment);
    assert_eq!(node.restart(), [0u64; 0]);
}

#[test]
fn refilling_a_hole_with_the_same_bytes_does_not_revive_the_flush_beyond_it() {
    let mut node = Node::with_saved(2);
    let (_never_lands, beyond) = (node.begin(&[2; 10]), node.begin(&[3; 10]));
    beyond.write(&node.files).unwrap();
    assert_eq!(node.restart(), [0, 1]);

    // Even if the disk forgets that recovery removed it.
    let refill = node.begin(&[2; 10]);
    assert_eq!((refill.segment, refill.offset + refill.size()), (beyond.segment, beyond.offset));
    node.land(beyond);
    node.land(refill);
    assert_eq!(node.restart(), [0, 1, 2]);
}

#[test]
fn a_reused_file_brings_back_nothing_before_or_after_it_is_written() {
    let mut node = Node::with_saved(4);
    let old = node.files.read(0).unwrap();
    node.trim(3);
    node.files.damage(2, |content| *content = old.to_vec());
    assert_eq!(Log::recover(&node.files.clone(), 9, UNPADDED).unwrap().1.next_flush, 4);

    node.save(&[0; 10]);
    assert_eq!(node.restart(), [2, 3, 4]);
}

#[test]
fn what_recovery_read_from_a_killed_process_survives_a_later_power_loss() {
    let mut node = Node::with_saved(1);
    node.begin(b"unsynced").write(&node.files).unwrap();
    assert_eq!(node.restart(), [0, 1]);
    node.files.lose_power(512, || false);
    assert_eq!(node.restart(), [0, 1]);
}

fn node_with_whole_blocks() -> Node {
    let mut node = Node { geometry: Geometry { segment_bytes: 64 << 10, block_bytes: 4096 }, ..Node::new() };
    node.restart();
    node
}

#[test]
fn no_two_flushes_share_a_block_and_recovery_cuts_none_in_two() {
    let (mut node, mut end) = (node_with_whole_blocks(), 0);
    for length in [0, 1, 4068, 4069, 10_000, 7] {
        let write = node.begin(&vec![1; length]);
        assert_eq!((write.offset, write.size() % 4096, write.blocks().as_ptr().addr() % 4096), (end, 0, 0));
        end += write.size();
        node.land(write);
    }
    assert_eq!(node.restart().len(), 6);
    assert_eq!(node.files.read(0).unwrap().len() as u64, end);
}

#[test]
fn a_repetitive_flush_is_stored_smaller_and_no_flipped_bit_changes_what_is_read() {
    let flush = br#"{"checkout":"k1","traveler":"t81"}"#.repeat(200);
    let mut node = Node::new();
    node.save(&flush);
    let (files, length) = (node.files.clone(), node.files.read(0).unwrap().len());
    assert!(length < flush.len() / 10);
    assert_eq!(node.recover(), [(0, flush.clone().into())]);
    for bit in 0..8 * length {
        node.files = files.clone();
        node.files.damage(0, |content| content[bit / 8] ^= 1 << (bit % 8));
        assert!(node.recover().iter().all(|(_, found)| *found == flush), "bit {bit}");
    }
}

#[test]
fn a_hole_is_damage_only_if_a_later_flush_began_after_the_missing_one_had_ended() {
    for had_ended in [false, true] {
        let mut node = node_with_whole_blocks();
        node.save(b"saved");
        let _missing = node.begin(b"missing");
        if had_ended {
            node.log.note_ended(1);
        }
        let later = node.begin(b"later");
        node.land(later);
        assert_eq!((node.restart(), node.files.times_set_aside()), (vec![0], usize::from(had_ended)));
    }
}

#[derive(Clone, Debug)]
struct Life {
    saved: Vec<Vec<u8>>,
    trims: bool,
    in_flight: Vec<Vec<u8>>,
    /// Seeds which pieces land, and which byte rots.
    luck: u64,
    rots: bool,
    next_geometry: Geometry,
}

fn lives() -> impl Strategy<Value = Vec<Life>> {
    // Few distinct flushes, so that one life often writes just what another did.
    let flushes =
        || vec((0..2u8, prop::sample::select(vec![0, 10, 120])).prop_map(|(fill, size)| vec![fill; size]), 0..5);
    let geometry = prop::sample::select(vec![(122, 1), (256, 16), (256, 64), (12_288, 4096)])
        .prop_map(|(segment_bytes, block_bytes)| Geometry { segment_bytes, block_bytes });
    let life = (flushes(), any::<bool>(), flushes(), any::<u64>(), prop::bool::weighted(0.2), geometry).prop_map(
        |(saved, trims, in_flight, luck, rots, next_geometry)| Life {
            saved,
            trims,
            in_flight,
            luck,
            rots,
            next_geometry,
        },
    );
    vec(life, 1..8)
}

fn rot(files: &MemoryFiles, random: &mut fastrand::Rng) {
    let Some(segment) = random.choice(files.list().unwrap()) else { return };
    files.damage(segment, |content| random.choice(content).into_iter().for_each(|byte| *byte ^= 0x10));
}

proptest! {
    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn recovery_gives_a_prefix_of_what_was_written_and_only_rot_loses_saved_flushes(lives in lives()) {
        let mut node = Node::new();
        let mut written: Vec<Vec<u8>> = Vec::new();
        let mut needed_from = 0;
        for life in lives {
            let mut random = fastrand::Rng::with_seed(life.luck);
            life.saved.iter().for_each(|bytes| node.save(bytes));
            let saved_count = node.next;
            if life.trims && saved_count > 0 {
                needed_from = needed_from.max(random.u64(..saved_count));
                node.trim(needed_from);
            }
            life.in_flight.iter().for_each(|bytes| node.begin(bytes).write(&node.files).unwrap());
            written.extend(life.saved.into_iter().chain(life.in_flight));
            node.files.lose_power(16, || random.u8(..8) > 0);
            if life.rots {
                rot(&node.files, &mut random);
            }

            let times_set_aside = node.files.times_set_aside();
            node.geometry = life.next_geometry;
            let found = node.recover();
            prop_assert!(life.rots || node.files.times_set_aside() == times_set_aside, "a crash is no damage");
            let first = node.next - found.len() as u64;
            prop_assert!(life.rots || node.next >= saved_count);
            prop_assert!(node.next <= written.len() as u64);
            prop_assert!(first <= needed_from);
            written.truncate(node.next as usize);
            needed_from = needed_from.min(node.next);
            let expected = (first..node.next).map(|number| (number, written[number as usize].clone().into()));
            prop_assert_eq!(found, Vec::from_iter(expected));
        }
    }
}
