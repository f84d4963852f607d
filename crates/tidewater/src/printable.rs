//! Text for an operator's terminal. Clients choose much of it, such as ids and the reasons of failures.

/// Writes out each character that could command a terminal, turn text round or hide in it, in a way that leaves JSON
/// meaning the same.
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        match is_plain(character) {
            true => safe.push(character),
            false => character.encode_utf16(&mut [0; 2]).iter().for_each(|half| safe += &format!("\\u{half:04x}")),
        }
    }
    safe
}

fn is_plain(character: char) -> bool {
    match character {
        ' '..='~' | '\n' => true,
        // Unicode counts these as marks or letters, but they show nothing.
        '\u{34f}' | '\u{115f}' | '\u{1160}' | '\u{17b4}' | '\u{17b5}' | '\u{180b}'..='\u{180f}' | '\u{3164}' => false,
        '\u{fe00}'..='\u{fe0f}' | '\u{ffa0}' | '\u{e0100}'..='\u{e01ef}' => false,
        // The standard library has the table. It lets an accent pass only after another character.
        _ => String::from_iter(['a', character]).escape_debug().count() == 2,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_script_passes_and_json_still_says_the_same() {
        let plain = "cafe\u{301} \"हिन्दी\" שלום 東京 🌊\n";
        assert_eq!(printable(plain), plain);
        let hidden = "\u{202e}\u{2066}\u{200f}\u{feff}\u{ad}\u{2028}\u{3164}\u{fe0f}\u{e0041}\u{7f}";
        let json = printable(&serde_json::to_string(hidden).unwrap());
        assert!(json.is_ascii(), "{json:?}");
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), hidden);
    }
}
