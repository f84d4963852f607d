//! Text for an operator's terminal. Clients choose much of it, such as ids and the reasons of failures.

/// Writes out each control character but the end of a line, in a way that leaves JSON meaning the same.
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() && character != '\n' {
            true => safe += &format!("\\u{:04x}", u32::from(character)),
            false => safe.push(character),
        }
    }
    safe
}
