package rpc

import (
	"testing"
	"time"
)

func TestConcurrentOverdraftsLeaveOnlyOneDebt(t *testing.T) {
	budget := NewBudget(1, 50*time.Millisecond)
	for range 32 { // Each has found a positive balance.
		budget.Overdraw(9)
	}
	if now, later := budget.GetBalance(0), budget.GetBalance(500*time.Millisecond); now > 0 || later <= 0 {
		t.Errorf("the balance is %d at once and %d after 500 ms, expected only the second to be positive", now, later)
	}
}

func TestBudgetAllowsOnlyWhatIsEarnedWhileOperationsStart(t *testing.T) {
	const capacity, operationCount = 32, 8000
	budget, allowedCount := NewBudget(capacity, time.Millisecond), 0
	for index := range operationCount {
		now := time.Duration(index) * time.Second
		for budget.TryWithdraw(now) {
			allowedCount++
		}
		budget.Earn(now, 2*time.Second, 0)
	}
	if expected := capacity + operationCount - 1; allowedCount != expected {
		t.Errorf("%d withdrawals were allowed, expected %d", allowedCount, expected)
	}
}

func TestIdleTimeSavesUpNoMoreThanTheCapacity(t *testing.T) {
	budget := NewBudget(32, time.Second)
	for index := range 1000 {
		budget.Earn(time.Duration(index)*time.Minute, time.Second, 8)
	}
	if balance := budget.GetBalance(1000 * time.Minute); balance != 40 {
		t.Errorf("the balance is %d, expected 40", balance)
	}
}
