//! Calls a cluster by its file alone, which does not say whether `up` was given `--tls` or `--no-tls`.
//!
//! The operator's token goes in clear only to a machine that has just proved that it holds the secret and runs without TLS.

use std::{net::ToSocketAddrs, sync::mpsc, thread};

use tidewater_node::runs_without_tls;

use crate::{
    Error,
    cluster::{Certificates, ClusterFile, Place, Plan, Secret},
    remote::Remote,
};

pub struct EitherScheme {
    plan: Plan,
    certificates: Certificates,
    secret: Secret,
    with_tls: Option<Remote>,
    /// The place of the node that gave the last answer, if that was in clear.
    plain: Option<Place>,
}

impl EitherScheme {
    pub fn new(plan: &Plan, file: &ClusterFile) -> Result<EitherScheme, Error> {
        let (plan, certificates, secret) = (plan.clone(), file.certificates(), file.secret()?);
        Ok(EitherScheme { plan, certificates, secret, with_tls: None, plain: None })
    }

    /// The request may be sent more than once.
    pub fn call<T>(&mut self, request: impl Fn(&Remote) -> Result<T, Error>) -> Result<T, Error> {
        if let Some(answer) = self.plain.take().and_then(|place| self.call_in_clear(vec![place], &request)) {
            return answer;
        }
        match self.remote_with_tls().and_then(&request) {
            Err(Error::Unreachable(why)) => {
                self.call_in_clear(self.plan.places.clone(), &request).unwrap_or_else(|| {
                    Err(Error::Unreachable(format!("no node without TLS has this file's secret, and with TLS: {why}")))
                })
            }
            answer => answer,
        }
    }

    /// A cluster without TLS need have no certificates, so their lack is only one more reason why none is reached.
    fn remote_with_tls(&mut self) -> Result<&Remote, Error> {
        let remote = self.with_tls.take().map_or_else(|| self.remote(true, self.plan.places.clone()), Ok);
        Ok(self.with_tls.insert(remote.map_err(|error| Error::Unreachable(error.to_string()))?))
    }

    fn remote(&self, tls: bool, places: Vec<Place>) -> Result<Remote, Error> {
        let mut plan = self.plan.clone();
        (plan.tls, plan.places) = (tls, places);
        Remote::with_secret(&plan, &self.certificates, &self.secret)
    }

    /// Calls the first ingress whose node gives its proof, at the address where it did. `None` if none does.
    fn call_in_clear<T>(
        &mut self,
        places: Vec<Place>,
        request: impl Fn(&Remote) -> Result<T, Error>,
    ) -> Option<Result<T, Error>> {
        let ((sender, proven), key) = (mpsc::channel(), self.secret.link_key());
        for mut place in places.into_iter().filter(|place| place.ingress.is_some()) {
            let sender = sender.clone();
            let ask = move || {
                place.listen = place.link_authority().to_socket_addrs().ok()?.min()?;
                place.ingress.as_mut()?.set_ip(place.listen.ip());
                place.host_name = None;
                runs_without_tls(place.listen, &key).then(|| sender.send(place).ok())
            };
            // A node for which no thread can be had counts as silent.
            thread::Builder::new().spawn(ask).ok();
        }
        drop(sender);
        let place = proven.recv().ok()?;
        let answer = self.remote(false, vec![place.clone()]).and_then(|remote| request(&remote));
        self.plain = answer.is_ok().then_some(place);
        Some(answer)
    }
}
