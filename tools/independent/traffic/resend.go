package traffic

import (
	"slices"
	"time"

	"independent/record"
)

// Resend turns to a cluster that was restored from a backup. It forgets the answers that came after the backup began,
// which no longer bind, and sends every checkout again whose client had stayed. Call it after Audit.
func (l *Load) Resend(restored *Client, backup record.Time) {
	l.client, l.record.Backup, l.record.Faults = restored, backup, nil
	l.forgetAnswersAfter(backup)
	l.deadline.Store(int64(record.Now() + time.Minute))
	inParallel(l.record.Checkouts, 500, func(checkout *record.Checkout) {
		if s := (&shopper{load: l, checkout: checkout}); !checkout.Abandoned {
			s.insist(record.Poll, false)
			s.insist(0, false)
		}
	})
}

func (l *Load) forgetAnswersAfter(backup record.Time) {
	for _, checkout := range l.record.Checkouts {
		for index := range checkout.Exchanges {
			if e := &checkout.Exchanges[index]; e.Answered > backup {
				e.Status, e.Reply = 0, nil
			}
		}
	}
	for _, stock := range l.record.Stock {
		stock.Reads = slices.DeleteFunc(stock.Reads, func(read record.StockRead) bool { return read.Answered > backup })
		for index := range stock.Writes {
			if stock.Writes[index].Confirmed > backup {
				stock.Writes[index].Confirmed = record.Never
			}
		}
	}
	clear(l.record.Balances)
}
