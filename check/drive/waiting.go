package drive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// background starts some work, and gives the function that stops it.
func (d *driver) background(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(d.ctx)
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// await gives false if patience runs out before the condition holds.
func (d *driver) await(condition func() bool) bool {
	for deadline := time.Now().Add(d.Patience); !condition(); {
		if time.Now().After(deadline) || !d.sleep(10*time.Millisecond) {
			return false
		}
	}
	return true
}

func (d *driver) awaitGroup(group *sync.WaitGroup) {
	var done atomic.Bool
	go func() {
		group.Wait()
		done.Store(true)
	}()
	d.await(done.Load)
}

func (d *driver) sleep(duration time.Duration) bool { return sleep(d.ctx, duration) }

// sleep gives false if ctx has ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// each does the work for all the validators at once.
func each(validators []int, work func(v int)) {
	var running sync.WaitGroup
	for _, v := range validators {
		running.Go(func() { work(v) })
	}
	running.Wait()
}

func raise[T int64 | uint64](cell interface {
	Load() T
	CompareAndSwap(old, new T) bool
}, to T) {
	for old := cell.Load(); old < to && !cell.CompareAndSwap(old, to); old = cell.Load() {
	}
}
