// The checkout as a DBOS application, in two forms. The path of the request picks one.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net/http"

	"github.com/dbos-inc/dbos-transact-golang/dbos"
	"github.com/jackc/pgx/v5/pgxpool"

	"tidewater/comparison/checkout"
)

const (
	createCounters = `CREATE TABLE counters (service text, key text, total bigint, PRIMARY KEY (service, key))`
	raiseCounter   = `INSERT INTO counters VALUES ($1, $2, $3) ON CONFLICT (service, key)
		DO UPDATE SET total = counters.total + $3 RETURNING total`
)

// counters shares DBOS's own pool, so that a step's write and its checkpoint are one commit.
var counters *dbos.DataSource

// bareSteps checkpoints each step, and keeps no state in PostgreSQL.
type bareSteps struct{ dbos.Context }

func (steps bareSteps) Add(service, key string, count int) (int, error) {
	return dbos.RunAsStep(steps.Context, func(context.Context) (int, error) {
		return addInMemory(service, key, count), nil
	}, dbos.WithStepName(service))
}

func (steps bareSteps) Pay(charge checkout.Charge) (string, error) {
	return dbos.RunAsStep(steps.Context, func(context.Context) (string, error) {
		return charge.Send()
	}, dbos.WithStepName("payment"))
}

// transactionSteps runs a transaction for each step that has state.
type transactionSteps struct{ bareSteps }

func (steps transactionSteps) Add(service, key string, count int) (int, error) {
	raise := func(ctx context.Context, transaction dbos.Tx) (total int, err error) {
		err = transaction.QueryRow(ctx, raiseCounter, service, key, count).Scan(&total)
		return total, err
	}
	return dbos.RunAsTransaction(steps.Context, counters, raise, dbos.WithStepName(service))
}

type request struct {
	ID    string
	Order checkout.Order
}

func withTransactions(workflow dbos.Context, input request) (checkout.Outcome, error) {
	return checkout.Run(transactionSteps{bareSteps{workflow}}, input.ID, input.Order)
}

func withBareSteps(workflow dbos.Context, input request) (checkout.Outcome, error) {
	return checkout.Run(bareSteps{workflow}, input.ID, input.Order)
}

// serve starts workflows directly. A DBOS queue would add its polling interval to each.
func serve(runtime dbos.Context, route string, workflow dbos.Workflow[request, checkout.Outcome]) {
	dbos.RegisterWorkflow(runtime, workflow)
	run := func(incoming *http.Request) (checkout.Outcome, error) {
		input := request{ID: incoming.PathValue("id")}
		if err := json.NewDecoder(incoming.Body).Decode(&input.Order); err != nil {
			return checkout.Outcome{}, err
		}
		handle, err := dbos.RunWorkflow(runtime, workflow, input, dbos.WithWorkflowID(input.ID))
		if err != nil {
			return checkout.Outcome{}, err
		}
		return handle.GetResult()
	}
	http.HandleFunc(route, func(reply http.ResponseWriter, incoming *http.Request) {
		if outcome, err := run(incoming); err != nil {
			http.Error(reply, err.Error(), http.StatusInternalServerError)
		} else {
			json.NewEncoder(reply).Encode(outcome)
		}
	})
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	database := flag.String("database", "", "PostgreSQL's URL, with the pool's size")
	flag.Parse()
	pool, err := pgxpool.New(context.Background(), *database)
	check(err)
	_, err = pool.Exec(context.Background(), createCounters)
	check(err)
	runtime, err := dbos.NewContext(context.Background(), dbos.Config{AppName: "checkout", SystemDBPool: pool})
	check(err)
	counters, err = dbos.NewDataSource(runtime, pool)
	check(err)
	serve(runtime, "POST /transactions/{id}", withTransactions)
	serve(runtime, "POST /bare/{id}", withBareSteps)
	check(dbos.Launch(runtime))
	check(http.ListenAndServe("127.0.0.1:8080", nil))
}
