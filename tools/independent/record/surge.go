package record

import "time"

// Surge is a load that is set by the highest rate which the cluster can take.
type Surge struct {
	Times    float64 // the highest rate
	Span     Time
	Insists  bool    // its clients try until they are answered, where others ask once and leave
	Goodput  float64 // the least share of the highest rate to be answered; zero if there is room, and none may be refused
	Highest  int     // checkouts a second, those of the ordinary load among them
	Ordinary int     // checkouts a second
}

var Surges = map[string]Surge{
	"steady":   {Times: 0.8, Span: 15 * time.Second, Insists: true},
	"burst":    {Times: 3, Span: 250 * time.Millisecond, Insists: true},
	"overload": {Times: 1.5, Span: 15 * time.Second, Goodput: 0.85},
	"flood":    {Times: 3, Span: 15 * time.Second, Goodput: 0.7},
	// With its retries this comes to more requests than a flood, and so has a flood's limit.
	"siege": {Times: 1.5, Span: 15 * time.Second, Insists: true, Goodput: 0.7},
}

func (s Surge) Rate() int { return int(s.Times * float64(s.Highest)) }
