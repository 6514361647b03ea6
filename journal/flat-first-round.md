# A flat first round

A saturated client keeps only a buffer of replies while an operation waits for its first round (`coordinator/engine/flat_round.go`).
