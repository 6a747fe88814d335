package judge

// Promise is a number in PROMISES.md.
type Promise int

const (
	OneLog Promise = iota + 1
	SerialResults
	ReceiptsAreFinal
	AtMostOnce
	NoQuorumNoCommit
	ReadsDoNotGoBack
	ReadsAreTrue
	AnswersVerify
	WholeAndSigned
	ExpiryAndAfter
	NeverIsFinal
	SendingAgainIsSafe
	NoGaps
	SupplyIsKept
	TimestampsAreRight
	KeepsCommitting
	FinalAnswers
	CatchesUp
	BadInputIsRefused
	StaysUp
	NoTwins
	RepliesAreTrue
	WaitsAreBounded
	MemoryIsBounded

	promises = iota
)

func (p Promise) String() string {
	return [...]string{
		OneLog:             "one log",
		SerialResults:      "serial results",
		ReceiptsAreFinal:   "receipts are final",
		AtMostOnce:         "each nonce at most once",
		NoQuorumNoCommit:   "no quorum, no commit",
		ReadsDoNotGoBack:   "reads do not go back",
		ReadsAreTrue:       "reads are true at their height",
		AnswersVerify:      "honest answers verify",
		WholeAndSigned:     "whole, and signed by its venue",
		ExpiryAndAfter:     "deadline and after hold",
		NeverIsFinal:       "a never is final",
		SendingAgainIsSafe: "sending again is safe",
		NoGaps:             "no gaps, and time never falls",
		SupplyIsKept:       "supply is kept",
		TimestampsAreRight: "timestamps are right",
		KeepsCommitting:    "keeps committing, and resumes",
		FinalAnswers:       "every batch gets a final answer",
		CatchesUp:          "validators catch up",
		BadInputIsRefused:  "bad input is refused",
		StaysUp:            "stays up, and stops cleanly",
		NoTwins:            "no honest twins",
		RepliesAreTrue:     "other replies are true",
		WaitsAreBounded:    "waits are bounded",
		MemoryIsBounded:    "memory is bounded",
	}[p]
}
