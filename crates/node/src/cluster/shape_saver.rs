//! A thread that keeps one file up to date with the cluster's shape, so that the main thread need not wait for a disk or a lock.

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
};

use tidewater_storage::Wake;

use crate::{Topology, config::SaveShape};

/// It is given one shape at a time, so the versions that come during a save are skipped but for the last.
pub struct ShapeSaver {
    shapes: mpsc::Sender<Arc<Topology>>,
    outcomes: mpsc::Receiver<io::Result<u32>>,
    is_busy: bool,
    /// The layout's version in the file, if that is known.
    saved: Option<u32>,
}

impl ShapeSaver {
    /// `wake` is called when a save has ended, and must lead to a [`poll`](Self::poll). No version up to `saved` is written.
    pub fn start(name: &str, save: SaveShape, saved: Option<u32>, wake: Wake) -> io::Result<ShapeSaver> {
        let ((shapes, to_save), (report, outcomes)) = (mpsc::channel::<Arc<Topology>>(), mpsc::channel());
        thread::Builder::new().name(name.into()).spawn(move || {
            for shape in to_save {
                _ = report.send(save(&shape).map(|()| shape.layout.version));
                wake();
            }
        })?;
        Ok(ShapeSaver { shapes, outcomes, is_busy: false, saved })
    }

    pub fn saved_version(&self) -> Option<u32> {
        self.saved
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn has_saved(&self, version: u32) -> bool {
        self.saved >= Some(version)
    }

    /// Begins to save `newest` unless a save is under way. After an error, the next call tries again.
    pub fn poll(&mut self, newest: &Arc<Topology>) -> io::Result<()> {
        if self.is_busy
            && let Ok(outcome) = self.outcomes.try_recv()
        {
            self.take(outcome)?;
        }
        if !self.is_busy && !self.has_saved(newest.layout.version) {
            self.shapes.send(newest.clone()).map_err(io::Error::other)?;
            self.is_busy = true;
        }
        Ok(())
    }

    pub fn wait_for(&mut self, newest: &Arc<Topology>) -> io::Result<()> {
        while self.poll(newest).map(|()| self.is_busy)? {
            self.take(self.outcomes.recv().map_err(io::Error::other)?)?;
        }
        Ok(())
    }

    /// For a file that may have gone with its disk.
    pub fn forget(&mut self) {
        if std::mem::take(&mut self.is_busy) {
            _ = self.outcomes.recv();
        }
        self.saved = None;
    }

    fn take(&mut self, outcome: io::Result<u32>) -> io::Result<()> {
        self.is_busy = false;
        outcome.map(|version| self.saved = Some(version))
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tidewater_protocol::Layout;

    use super::*;

    fn shape(version: u32) -> Arc<Topology> {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        Arc::new(Topology { layout: Layout { version, ..layout }, places: vec![] })
    }

    #[test]
    fn a_save_that_hangs_holds_up_no_poll_and_is_followed_by_the_newest_shape() {
        let disk = Arc::new(Mutex::new(vec![]));
        let (written, hang) = (disk.clone(), disk.lock());
        let save = move |shape: &Topology| {
            written.lock().push(shape.layout.version);
            Ok(())
        };
        let mut saver = ShapeSaver::start("saver", Arc::new(save), None, Arc::new(|| {})).unwrap();
        (1..=3).for_each(|version| saver.poll(&shape(version)).unwrap());
        assert!(!saver.has_saved(1));
        drop(hang);
        saver.wait_for(&shape(3)).unwrap();
        assert!(saver.has_saved(3));
        assert_eq!(*disk.lock(), [1, 3]);
    }
}
