//! Reading a list of ids that are in doubt.

use std::collections::BTreeSet;

/// Every id that a line may stand for. One that is missed is called again, and one too many is most likely never sent.
pub fn ids_in(list: &str) -> BTreeSet<String> {
    let readings = |line: &str| {
        let bare = line.trim_start_matches('\u{feff}');
        let plain = [line, bare, bare.strip_suffix('\r').unwrap_or(bare), bare.trim()].map(String::from);
        plain.into_iter().chain(serde_json::from_str(bare).ok())
    };
    list.split('\n').flat_map(readings).filter(|id| !id.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_id_is_missed_for_a_byte_order_mark_a_line_end_a_space_or_quotes() {
        let ids = ids_in("\u{feff}first\r\n padded \n\"two\\nlines\"\nreturn\r\n\nlast");
        assert!(["first", "padded", " padded ", "two\nlines", "return\r", "last"].iter().all(|id| ids.contains(*id)));
        assert_eq!(ids_in("plain\n").len(), 1);
    }
}
