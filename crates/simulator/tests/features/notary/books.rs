//! What the outside, the ledger, the diaries and the clients each saw, and whether they agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use tidewater_protocol::{Idempotent, Outside, Request, Response, RunOrder, ShardRequest, Unclear};
use tidewater_simulator::{Cluster, Endings, History, Moment, Observation, Violation, value};

use super::wills::{DIARIES, Deed, LEDGER, Note, Page, Undo};

/// By the deed's name: whether it was taken, and the keys of its calls.
type Calls = BTreeMap<String, (bool, Vec<String>)>;

#[derive(Clone, Default)]
pub struct World(Arc<Mutex<Calls>>);

impl Outside<Deed, bool> for World {
    async fn call(&self, deed: Deed) -> Result<bool, Unclear> {
        let mut books = self.0.lock().unwrap();
        let entry = books.entry(deed.name).or_insert((!deed.is_refused, vec![]));
        entry.1.push(entry.1.len().to_string());
        Ok(entry.0)
    }

    async fn resolve(&self, deed: Deed) -> Result<bool, Unclear> {
        Ok(self.0.lock().unwrap().entry(deed.name).or_default().0)
    }
}

impl Idempotent<Deed, bool> for World {
    async fn call(&self, key: String, deed: Deed) -> Result<bool, Unclear> {
        let mut books = self.0.lock().unwrap();
        let entry = books.entry(deed.name).or_insert((!deed.is_refused, vec![key.clone()]));
        entry.1.extend(Some(key).filter(|key| !entry.1.contains(key)));
        Ok(entry.0)
    }

    fn attempts(&self) -> Option<u32> {
        Some(2)
    }

    fn deadline(&self) -> Option<Duration> {
        Some(Duration::from_millis(700))
    }
}

/// By run, kind and word.
type Signals = BTreeMap<(String, bool, u64), Sending>;

struct Sending {
    first_sent: Moment,
    durable: Moment,
    was_refused: bool,
}

pub struct Books<'a> {
    endings: &'a Endings,
    ledger: BTreeMap<String, Page>,
    diaries: BTreeMap<String, Vec<Note>>,
    calls: Calls,
    signals: Signals,
}

impl<'a> Books<'a> {
    pub fn read(cluster: &mut Cluster, endings: &'a Endings, world: &World) -> Result<Books<'a>, Violation> {
        let (ledger, mut diaries) = (cluster.table("desk", &LEDGER)?, cluster.table("hall", &DIARIES)?);
        let outputs = endings.iter().filter_map(|(id, ending)| Some((id, ending.as_ref().ok()?)));
        diaries.extend(outputs.map(|(id, output)| (id.clone(), value::decode(output).unwrap())));
        let calls = world.0.lock().unwrap().clone();
        Ok(Books { endings, ledger, diaries, calls, signals: signals_in(cluster.history()) })
    }

    pub fn fault(&self) -> Option<String> {
        let in_ledger = self.ledger.iter().find_map(|(name, page)| self.fault_in_page(name, page));
        in_ledger
            .or_else(|| self.calls.iter().find_map(|(name, (took, keys))| self.fault_outside(name, *took, keys)))
            .or_else(|| self.diaries.iter().find_map(|(id, diary)| self.fault_in_diary(id, diary)))
    }

    fn has(&self, name: &str, line: &str) -> bool {
        self.ledger.get(name).is_some_and(|page| page.lines.iter().any(|it| it == line))
    }

    fn fault_in_page(&self, name: &str, page: &Page) -> Option<String> {
        let (id, lines) = (owner(name), page.lines.join(" "));
        let is_owed = lines == "do" && (page.undo != Some(Undo::None) || name.contains("/for/"));
        let was_heard = |note: &Note| matches!(note, Note::Did(done, _) if done == name);
        let is_right = match &self.endings[id] {
            _ if !["", "do", "undo", "do undo"].contains(&&*lines) => false,
            Err(failure) if failure.reason().starts_with(&format!("`{id}` was killed")) => {
                !is_owed || ["ndos", "In doubt"].iter().any(|words| failure.reason().contains(words))
            }
            Err(failure) => !is_owed || failure.reason().contains("Undos that failed"),
            Ok(_) if page.undo == Some(Undo::InChain) && !self.diaries[id].iter().any(was_heard) => !is_owed,
            Ok(_) => !lines.contains("undo") || self.diaries[id].iter().any(|it| matches!(it, Note::Compensating)),
        };
        (!is_right).then(|| format!("{name} has `{lines}`, and its run {:?}", self.endings[id]))
    }

    fn fault_outside(&self, name: &str, took: bool, keys: &[String]) -> Option<String> {
        let (ending, is_done) = (&self.endings[owner(name)], self.has(name, "do"));
        let is_plain_refusal = ending.as_ref().is_err_and(|it| !it.is_in_doubt() && !it.is_killed());
        (keys.len() > 1 || (is_done && !took) || (took && !is_done && is_plain_refusal))
            .then(|| format!("the outside has {took} and {keys:?} for {name}, and its run {ending:?}"))
    }

    fn fault_in_diary(&self, id: &str, diary: &[Note]) -> Option<String> {
        let (mut heard, mut latest) = (BTreeSet::new(), 0);
        let mut is_true = |note: &Note| match note {
            Note::Did(name, stamp) => self.has(name, "do") && self.ledger[name].stamp == *stamp,
            Note::Refused(name) => !self.has(name, "do") && self.calls.get(name).is_none_or(|(took, _)| !took),
            Note::Heard(kind, word) => self.signals.get(&(id.into(), *kind, *word)).is_some_and(|own| {
                let mut of_its_kind = self.signals.range((id.into(), *kind, 0)..=(id.into(), *kind, u64::MAX));
                let is_oldest = of_its_kind.all(|(key, it)| it.durable > own.first_sent || heard.contains(&key.2));
                !own.was_refused && is_oldest && heard.insert(*word)
            }),
            Note::Time(time) => std::mem::replace(&mut latest, *time) <= *time,
            Note::Slept(is_enough) => *is_enough,
            Note::Compensating => true,
            Note::Compensated(names) => names.iter().all(|name| self.has(name, "undo")),
            Note::ChildEnded(child, is_ok) => self.endings.get(child).is_some_and(Result::is_ok) == *is_ok,
        };
        diary.iter().find(|note| !is_true(note)).map(|note| format!("the diary of {id} is wrong about {note:?}"))
    }
}

/// The id of the run whose deed this is.
fn owner(name: &str) -> &str {
    name.split_once('/').unwrap().0
}

fn signals_in(history: &History) -> Signals {
    let (mut signals, mut asked) = (Signals::new(), BTreeMap::new());
    for (moment, sighting) in history.iter().enumerate() {
        match &sighting.observation {
            Observation::Asked { ticket, request: Request::Shard(_, ShardRequest::Order { id, order, .. }) } => {
                let RunOrder::Signal { name, id: word, .. } = &**order else { continue };
                let key = (id.clone(), name == "yes", word.parse().unwrap());
                let fresh = Sending { first_sent: moment, durable: Moment::MAX, was_refused: false };
                signals.entry(key.clone()).or_insert(fresh);
                asked.insert(*ticket, key);
            }
            Observation::Answered { ticket, response } if asked.contains_key(ticket) => {
                let signal = signals.get_mut(&asked[ticket]).unwrap();
                if *response == Response::Done {
                    signal.durable = signal.durable.min(moment);
                }
                signal.was_refused |= matches!(response, Response::NotFound | Response::Answer(Err(_)));
            }
            _ => {}
        }
    }
    signals
}
