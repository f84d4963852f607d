//! Writes each target's seeds to `FOLDER/TARGET/`, where `FOLDER` is the one argument.

use std::{fs, io, path::PathBuf};

fn main() -> io::Result<()> {
    let corpus = PathBuf::from(std::env::args_os().nth(1).expect("name the folder to write to"));
    for target in tidewater_fuzzing::TARGETS {
        let folder = corpus.join(target.name);
        fs::create_dir_all(&folder)?;
        for (number, seed) in (target.seeds)().into_iter().enumerate() {
            fs::write(folder.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
