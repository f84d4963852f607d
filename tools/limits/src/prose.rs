//! Text that compresses about as well as English.

/// The same `seed` gives the same text, from a vocabulary of 4,096 words.
pub fn prose(seed: u64, bytes: usize) -> String {
    let (mut text, mut words) = (String::with_capacity(bytes + 9), fastrand::Rng::with_seed(seed));
    while text.len() < bytes {
        let mut letters = fastrand::Rng::with_seed(words.u64(..4_096));
        text.extend((0..letters.u8(3..9)).map(|_| letters.lowercase()));
        text.push(' ');
    }
    text.truncate(bytes);
    text
}
