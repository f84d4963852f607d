//! Requests to the cluster, and their responses.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_protocol::{
    Failure, Handler, Input, Itinerary, MILLISECOND, Micros, NodeId, Request, Response, RowName, SECOND, Scan, ShardId,
    ShardRequest, Table, Unavailable, Value, value,
};

use super::Cluster;
use crate::{Observation, Promise, Ticket, Violation};

/// How long after the last fault anything may take.
pub(crate) const TIMEOUT: Micros = 60 * SECOND;

/// The rows, whether more follow, and the shard's children.
type Page = (Vec<(RowName, Bytes)>, Option<RowName>, Vec<ShardId>);

impl Cluster {
    /// Hands a request to a node. Time stands still.
    pub fn submit(&mut self, node: NodeId, request: Request) -> Ticket {
        let ticket = self.responses.len() as u64;
        self.responses.push(None);
        self.observe(node, Observation::Asked { ticket: Ticket(ticket), request: request.clone() });
        if matches!(request, Request::Shard(_, ShardRequest::Order { .. } | ShardRequest::AimedDrain { .. })) {
            self.awaited_orders.insert(ticket, request.clone());
        }
        match &mut self.host_mut(node).process {
            Some(process) => {
                process.open_tickets.push(ticket);
                self.give(node, Input::Request { ticket, request });
            }
            None => self.respond(node, ticket, Response::Unavailable(Unavailable::NodeDown)),
        }
        Ticket(ticket)
    }

    /// The client stops waiting, and its node knows. The request still gets a response here.
    pub fn hang_up(&mut self, ticket: Ticket) {
        self.awaited_orders.remove(&ticket.0);
    }

    /// `None` until the request has been answered.
    pub fn response(&self, ticket: Ticket) -> Option<&Response> {
        self.responses[ticket.0 as usize].as_ref()
    }

    /// Sends each request to one node after another until it is answered, or a healthy cluster would have answered.
    pub fn ask_all(&mut self, requests: &[Request]) -> Vec<Option<Response>> {
        let deadline = self.now + TIMEOUT;
        let mut responses = vec![None; requests.len()];
        while self.now < deadline && responses.contains(&None) {
            let mut open = vec![];
            for (request, response) in requests.iter().zip(&mut responses).filter(|(_, response)| response.is_none()) {
                let node = NodeId(self.dice.below(self.hosts.len()) as u16);
                open.push((self.submit(node, request.clone()), response));
            }
            let wait = 2 * self.settings.request_timeout();
            self.run_until(wait, |cluster| open.iter().all(|(ticket, _)| cluster.response(*ticket).is_some()));
            for (ticket, response) in open {
                *response = self.response(ticket).filter(|given| !matches!(given, Response::Unavailable(_))).cloned();
            }
            self.run_for(MILLISECOND);
        }
        responses
    }

    /// Like [`ask_all`](Self::ask_all) for one request. Getting no answer is a violation.
    pub fn insist(&mut self, request: &Request) -> Result<Response, Violation> {
        let response = self.ask_all(std::slice::from_ref(request)).remove(0);
        response.ok_or_else(|| Promise::OnlyTimeIsLost.broken(format!("nobody answers {request:?}")))
    }

    /// Runs a handler as a read, on the shard that owns `key`.
    pub fn query<In: Value, Out: Value>(
        &mut self,
        handler: &Handler<In, Out>,
        key: &str,
        input: &In,
    ) -> Result<Result<Out, Failure>, Violation> {
        match self.insist(&handler.query(&self.layout, key, input))? {
            Response::Answer(outcome) => Ok(outcome.map(|it| value::decode(&it).expect("a handler has one type"))),
            other => Err(Promise::OnlyTimeIsLost.broken(format!("a query was answered with {other:?}"))),
        }
    }

    /// All of a table's rows by their names, from every shard of its service. No two keys may have used one name.
    pub fn table<V: Value>(&mut self, service: &str, table: &Table<V>) -> Result<BTreeMap<String, V>, Violation> {
        let mut all = BTreeMap::new();
        for (row, value) in self.rows(service, table)? {
            if all.insert(row.name().to_owned(), value).is_some() {
                let what = format!("`{}` has several rows named {row:?}, which only `rows` can list", table.name());
                return Err(Promise::ApplicationRule.broken(what));
            }
        }
        Ok(all)
    }

    /// All of a table's rows, from every shard of its service. Like a client's scan, it meets each once during a split.
    pub fn rows<V: Value>(&mut self, service: &str, table: &Table<V>) -> Result<Vec<(RowName, V)>, Violation> {
        let found = self.layout.service(service).expect("the application has this service");
        let (mut itinerary, mut all) = (Itinerary::from_roots(&found.shards[..found.roots]), vec![]);
        while let Some((shard, after)) = itinerary.current().cloned() {
            let (rows, next, children) =
                self.read_page(shard, table.scan_after(after).in_service(service, &self.layout))?;
            itinerary.pass(next, &children);
            all.extend(rows.into_iter().map(|(row, it)| (row, value::decode(&it).expect("a table has one type"))));
        }
        Ok(all)
    }

    /// All of a table's rows on one shard, whether they are nested or not.
    pub fn scan(&mut self, shard: ShardId, table: &str) -> Result<Vec<(RowName, Bytes)>, Violation> {
        let (mut all, mut after) = (vec![], None);
        loop {
            let (rows, next, _) = self.read_page(shard, Scan { table: table.into(), is_nested: true, after })?;
            all.extend(rows);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    fn read_page(&mut self, shard: ShardId, scan: Scan) -> Result<Page, Violation> {
        match self.insist(&Request::Shard(shard, ShardRequest::Scan(scan.clone())))? {
            Response::Page { rows, next, children } => Ok((rows, next, children)),
            _ => Err(Promise::OnlyTimeIsLost.broken(format!("a scan of `{}` gave no page", scan.table))),
        }
    }

    pub(super) fn respond(&mut self, node: NodeId, ticket: u64, response: Response) {
        let response = match (response, self.awaited_orders.get(&ticket)) {
            (Response::TakeAim(aim) | Response::TakeAimAfterRefusal { aim, .. }, Some(order)) => {
                return self.give(node, Input::Request { ticket, request: order.clone().aimed(aim) });
            }
            (Response::TakeAim(_) | Response::TakeAimAfterRefusal { .. }, None) => {
                Response::Unavailable(Unavailable::TimedOut)
            }
            (response, _) => response,
        };
        self.awaited_orders.remove(&ticket);
        if let Some(process) = &mut self.host_mut(node).process {
            process.open_tickets.retain(|open| *open != ticket);
        }
        let earlier = self.responses[ticket as usize].replace(response.clone());
        assert!(earlier.is_none(), "ticket {ticket} was answered twice: {earlier:?}, then {response:?}");
        self.observe(node, Observation::Answered { ticket: Ticket(ticket), response });
    }
}
