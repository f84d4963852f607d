//! A whole command line, for an application that needs no commands of its own.

use std::process::ExitCode;

use axum::{Router, extract::Request, middleware::map_request};
use clap::Parser;

use crate::{
    Application, Error, Handler, NodeArgs, OperatorCommand, ServicePlan, Signal, Up, UpArgs, View, WorkerArgs,
    Workflow,
    http::{Api, Ingress, Json, Token},
    run_node,
    worker::run_described,
};

/// An application as a program, with `up`, `node`, `worker` and the operator's commands.
///
/// Nothing can be reached over HTTP until it is exposed.
#[must_use = "a program does nothing until its `main` is called"]
pub struct Program {
    application: Application,
    services: Vec<ServicePlan>,
    api: Api,
    routes: Option<fn(Ingress) -> Router>,
    public_routes: fn(Ingress) -> Router,
}

/// Durable workflows, on Tidewater.
#[derive(Parser)]
enum Command {
    /// Start a cluster, or resume one, and look after it until it is stopped
    Up(UpArgs),
    /// Run one node of a cluster that `up` prepared
    Node(NodeArgs),
    /// Serve this program's code to a cluster whose nodes do not have it
    Worker(WorkerArgs),
    /// Replay the cluster's live runs on a new build, and name those that would not fit. It changes nothing
    Check(crate::CheckArgs),
    #[command(flatten)]
    Operator(OperatorCommand),
}

impl Program {
    /// A program that runs this application.
    pub fn new(application: Application) -> Program {
        Program { application, services: vec![], api: Api::default(), routes: None, public_routes: |_| Router::new() }
    }

    /// See [`Api::workflow`].
    pub fn expose<Input: Json, Output: Json>(self, workflow: &Workflow<Input, Output>) -> Program {
        Program { api: self.api.workflow(workflow), ..self }
    }

    /// See [`Api::signal`].
    pub fn expose_signal<Input: Json, Output: Json, V: Json>(
        self,
        workflow: &Workflow<Input, Output>,
        signal: &'static Signal<V>,
    ) -> Program {
        Program { api: self.api.signal(workflow, signal), ..self }
    }

    /// See [`Api::view`].
    pub fn expose_view<Input: Json, Output: Json, V: Json>(
        self,
        workflow: &Workflow<Input, Output>,
        view: &View<V>,
    ) -> Program {
        Program { api: self.api.view(workflow, view), ..self }
    }

    /// See [`Api::question`].
    pub fn expose_question<Input: Json, Output: Json, V: Json, Reply: Json>(
        self,
        workflow: &Workflow<Input, Output>,
        question: &crate::Question<V, Reply>,
    ) -> Program {
        Program { api: self.api.question(workflow, question), ..self }
    }

    /// See [`Api::stream`].
    pub fn expose_stream<Input: Json, Output: Json, V: Json>(
        self,
        workflow: &Workflow<Input, Output>,
        stream: &crate::Stream<V>,
    ) -> Program {
        Program { api: self.api.stream(workflow, stream), ..self }
    }

    /// See [`Api::query`].
    pub fn expose_query<Output: Json>(self, handler: &'static Handler<String, Output>) -> Program {
        Program { api: self.api.query(handler), ..self }
    }

    /// Serves routes of the application's own as well. A request that has no valid token gets 401 and reaches none of them.
    ///
    /// Any token will do for that, so a route should still check [which it is](crate::http::Token::caller).
    pub fn routes(self, routes: fn(Ingress) -> Router) -> Program {
        Program { routes: Some(routes), ..self }
    }

    /// Serves routes that need no token, such as a web page, or a route with authentication of its own.
    pub fn public_routes(self, public_routes: fn(Ingress) -> Router) -> Program {
        Program { public_routes, ..self }
    }

    /// The shards that services get unless the operator asks for others. Without this, each gets one.
    pub fn services(self, services: Vec<ServicePlan>) -> Program {
        Program { services, ..self }
    }

    /// Runs the command that the process was given. Call it outside any async runtime.
    pub fn main(self) -> ExitCode {
        self.run(Command::parse()).map_or_else(|error| error.report(), |()| ExitCode::SUCCESS)
    }

    fn run(self, command: Command) -> Result<(), Error> {
        let Program { application, services, api, routes, public_routes } = self;
        match command {
            Command::Up(args) => Up::prepare(&args, &application, &services)?.run(),
            Command::Node(args) => run_node(&args, application, move |it: Ingress| {
                let own = routes.map(|routes| behind_token(routes(it.clone()), it.token.clone()));
                api.routes_beside(own.unwrap_or_default(), public_routes(it.clone()), it)
            }),
            Command::Worker(args) => {
                run_described(&args, &api.with_signal_checks(application), |manifest| api.describe(manifest))
            }
            Command::Check(args) => crate::run_check(&args, &application),
            Command::Operator(command) => command.run(&crate::up::with_every_service(&application, &services)),
        }
    }
}

fn behind_token(routes: Router, token: Token) -> Router {
    routes.layer(map_request(move |request: Request| {
        std::future::ready(token.any_caller(request.headers()).map(|_| request))
    }))
}

#[cfg(test)]
mod tests {
    use axum::{body::Body, routing::get};
    use tower::Service;

    use super::*;

    #[tokio::test]
    async fn a_route_that_checks_no_token_is_closed_to_a_request_without_one() {
        let routes = Router::new().route("/guests", get(async || "ada")).fallback(async || "anything else");
        let mut routes =
            Router::new().merge(behind_token(routes, Token::new("operator", "client"))).merge(Router::new());
        for path in ["/guests", "/other"] {
            for (token, status) in [("", 401), ("Bearer wrong", 401), ("Bearer client", 200), ("Bearer operator", 200)]
            {
                let request = Request::get(path).header("authorization", token).body(Body::empty()).unwrap();
                assert_eq!(routes.call(request).await.unwrap().status(), status, "{path} with `{token}`");
            }
        }
    }
}
