//go:build ignore

// Settles and reads through generated clients. `.ci/generated` runs it.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"example/gateway"
	"example/validator"
)

func must[T any](answer T, _ any, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return answer
}

func check(holds bool, what any) {
	if !holds {
		log.Panicf("%+v", what)
	}
}

func main() {
	id := os.Args[1]
	toGateway, toValidator := gateway.NewConfiguration(), validator.NewConfiguration()
	toGateway.Servers[0].URL, toValidator.Servers[0].URL = os.Getenv("GATEWAY"), os.Getenv("VALIDATOR")
	call := context.WithValue(context.Background(), gateway.ContextAccessToken, os.Getenv("TOKEN"))
	cycle, err := os.Open("../cycle.jsonl")
	check(err == nil, err)

	venue := gateway.NewAPIClient(toGateway).DefaultAPI
	report := must(venue.Settle(call, id).Body(cycle).Execute())
	check(*report.Failures[0].Outcome.OutcomeObject.Failed.String == "unbalanced", report)
	check(report.Failures[1].Outcome.OutcomeObject.Failed.FailureObject.InsufficientFunds.Account == 4, report)
	batch := must(venue.LookUp(call, id).Execute()).Batches[0]
	check(*batch.Outcomes[0].String == "ok", batch)
	check(must(venue.Receipts(call, id).Execute())[0].Batch.Get().Txs[0].GetRef() == "T-1", "receipts")

	event := must(venue.Events(call).After("0").Execute()).Events[0]
	check(event.GetDelta() == "-5" && time.Since(time.UnixMilli(event.Timestamp)).Abs() < time.Hour, event)
	pledged := must(venue.Account(call, 9).Execute()).Account.Get()
	check(pledged.Restriction.RestrictionObject.Pledged.Until == 4_102_444_800_000, pledged)
	check(must(venue.Account(call, 4_000_000_000).Execute()).Account.Get() == nil, "an account that is not open")
	check(must(venue.Accounts(call).Numbers("7-9").Execute()).Accounts["7"].Balance == "1000000", "accounts")
	check(must(venue.Assets(call).Execute()).Assets[0].Asset == 0, "assets")
	found := must(venue.Payments(call).Ref("T-1").Execute())
	for !found.GetCurrent() {
		found = must(venue.Payments(call).Ref("T-1").Execute())
	}
	paid := found.Payments[0]
	check(paid.GetCycleLine() == 1 && paid.Moved[0].Amount == "-5", paid)
	check(must(venue.Statement(call).Account(paid.Moved[0].Account).Execute()).Lines[0].GetRef() == "T-1", "statement")
	check(must(venue.Failures(call).Limit(1).Execute()).Payments[0].Result == "unbalanced", "failures")

	client := validator.NewAPIClient(toValidator)
	chain := client.VenuesAPI
	check(must(chain.Account(call, 7).Proof(true).Execute()).Account.Get().Balance == "1000000", "account")
	receipt := must(chain.Lookup(call, 0, batch.FirstNonce).MinHeight(*batch.Height).Execute()).Committed
	check(receipt.Certified.Header.Timestamp == *batch.Timestamp, receipt)
	check(len(must(chain.Log(call).FromHeight(*batch.Height).Limit(1).Execute()).Heights[0].Batches) > 0, "log")
	check(len(must(client.OperatorsAPI.Status(call).Execute()).Peers) == 4, "status")
}
