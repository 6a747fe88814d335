// syncs MODE WRITERS ROUNDS: each writer makes a validator's calls every 115 ms, in a folder of its own.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
char *mode; int writers, rounds; double *waits, *busy;
#define IS(m) !strcmp(mode, m)
double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
int make(int dir, char *name, int bytes) { int f = openat(dir, name, O_CREAT | O_RDWR, 0600); char b[40] = {1}; if (bytes) pwrite(f, b, bytes, 0); return f; }
struct helper { sem_t go, done; int dir, file; };
void *help(void *p) { struct helper *h = p; for (;;) { sem_wait(&h->go); fdatasync(h->file = make(h->dir, "u", 40)); sem_post(&h->done); } }
void *writer(void *p) {
  long id = (long)p; char n[64]; sprintf(n, "d/%ld", id); mkdir(n, 0700);
  int dir = open(n, O_RDONLY), log = openat(dir, "log", O_CREAT | O_WRONLY | O_DIRECT, 0600), old = make(dir, "w", 40);
  char *buffer = aligned_alloc(4096, 128 << 10); memset(buffer, 1, 128 << 10);
  struct helper *h = calloc(1, sizeof *h); h->dir = dir; pthread_t t; if (IS("beside")) pthread_create(&t, 0, help, h);
  int made = 0; if (IS("pool")) for (; made < 1 + id % 32; made++) { sprintf(n, "t%d", made); close(make(dir, n, 0)); }
  usleep(500000 + id * 115000 / writers); double next = now();
  for (int r = 0; r < rounds; r++) {
    double t0 = now(); int f = -1;
    if (IS("beside")) sem_post(&h->go);
    pwrite(log, buffer, 128 << 10, (long)r << 17); fdatasync(log);
    if (IS("over")) { pwrite(old, buffer, 40, 0); fdatasync(old); }
    if (IS("three")) fdatasync(f = make(dir, "u", 40));
    if (IS("beside")) { sem_wait(&h->done); f = h->file; }
    if (f >= 0) { renameat(dir, "u", dir, "w"); fsync(dir); if (IS("three")) close(old); }
    if (IS("token") || IS("pool")) { sprintf(n, "t%d", r); unlinkat(dir, n, 0); fsync(dir); }
    waits[id * rounds + r] = now() - t0;
    if (f >= 0) { if (IS("beside")) close(old); old = f; }
    if (IS("token")) { sprintf(n, "t%d", r + 2); fdatasync(f = make(dir, n, 0)); close(f); }
    if (IS("pool") && made == r + 1) { int fs[32]; for (int i = 0; i < 32; i++) { sprintf(n, "t%d", made++); fs[i] = make(dir, n, 0); } for (int i = 0; i < 32; i++) { fdatasync(fs[i]); close(fs[i]); } }
    busy[id] += now() - t0; next += 115; if (next > now()) usleep((next - now()) * 1e3); else next = now();
  }
  return 0;
}
int order(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }
int main(int c, char **v) {
  mode = v[1]; writers = atoi(v[2]); rounds = atoi(v[3]); int n = writers * rounds; waits = calloc(n, 8); busy = calloc(writers, 8); pthread_t t[999]; mkdir("d", 0700);
  for (long i = 0; i < writers; i++) pthread_create(t + i, 0, writer, (void *)i);
  double all = 0; for (int i = 0; i < writers; i++) { pthread_join(t[i], 0); all += busy[i]; }
  qsort(waits, n, 8, order); struct rusage u; getrusage(RUSAGE_SELF, &u);
  printf("%-7s p50 %.1f p90 %.1f p99 %.1f busy %.1f ms, cpu %.0f us, sleeps %.1f\n", mode, waits[n / 2], waits[n * 9 / 10], waits[n * 99 / 100], all / n, (u.ru_stime.tv_sec * 1e6 + u.ru_stime.tv_usec) / n, (double)u.ru_nvcsw / n);
  return system("rm -r d");
}
