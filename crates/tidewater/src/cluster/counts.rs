//! The value of `--shards` and `--nodes`.

use std::str::FromStr;

use crate::{Error, ServicePlan};

/// `4` for every service, or `seat-hold=5,cart=4` for some. `2,seat-hold=5` does both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// For each service that is not named.
    pub every: Option<usize>,
    /// For single services.
    pub named: Vec<(String, usize)>,
}

impl Counts {
    /// The count for this service, if one was given.
    pub fn of(&self, service: &str) -> Option<usize> {
        self.named.iter().find(|(name, _)| name == service).map(|&(_, count)| count).or(self.every)
    }
}

impl FromStr for Counts {
    type Err = String;

    fn from_str(text: &str) -> Result<Counts, String> {
        let count = |text: &str| match text.trim().parse::<u16>() {
            Ok(count @ 1..) => Ok(usize::from(count)),
            _ => Err(format!("`{text}` is not a count from 1 to 65535; write it as `4` or as `orders=5,stock=4`")),
        };
        let mut counts = Counts::default();
        for part in text.split(',') {
            match part.split_once('=').map(|(name, number)| (name.trim(), number)) {
                Some((name, _)) if counts.named.iter().any(|(earlier, _)| earlier == name) => {
                    return Err(format!("`{name}` is named twice"));
                }
                Some((name, number)) => counts.named.push((name.into(), count(number)?)),
                None if counts.every.is_some() => return Err("only one count may go without a name".into()),
                None => counts.every = Some(count(part)?),
            }
        }
        Ok(counts)
    }
}

/// Applies the two flags.
pub fn resize(
    defaults: &[ServicePlan],
    shards: &Option<Counts>,
    nodes: &Option<Counts>,
) -> Result<Vec<ServicePlan>, Error> {
    if defaults.is_empty() && (shards.is_some() || nodes.is_some()) {
        return Err(Error::NoServices);
    }
    let known = defaults.iter().map(|service| &service.name);
    let mut named = shards.iter().chain(nodes).flat_map(|counts| &counts.named);
    if let Some((name, _)) = named.find(|(name, _)| !known.clone().any(|known| known == name)) {
        return Err(Error::unknown("service", name, known));
    }
    let resized = defaults.iter().map(|default| {
        let [shards, nodes] = [shards, nodes].map(|counts| counts.as_ref()?.of(&default.name));
        let (shards, nodes) = (shards.unwrap_or(default.shards), nodes.unwrap_or(default.nodes));
        ServicePlan { shards, nodes, ..default.clone() }
    });
    Ok(resized.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_named_count_beats_the_general_one() {
        let counts: Counts = "2, stock=5".parse().unwrap();
        assert_eq!((counts.of("stock"), counts.of("orders")), (Some(5), Some(2)));
        assert_eq!("stock=5".parse::<Counts>().unwrap().of("orders"), None);
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "0", "-1", "many", "70000", "stock=", "stock=0", "1,2", "stock=1,stock=2"] {
            assert!(text.parse::<Counts>().is_err(), "{text}");
        }
    }
}
