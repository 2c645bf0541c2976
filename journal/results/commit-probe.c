// Makes the system calls of many journals for the fleet's bytes, and times a write until the slower of two disks has it.
// k, K: one or two of a broker's journals at a time   r: two thirds leave the page cache   x: twice the bytes
// Usage: commit SECONDS VARIANT...   where a variant is JOURNALS,PERIOD_US,LETTERS
//   n: new files (else reused)   J, O: the journal, the outline direct   1: no outline   s: the outline in the journal's file
//   f: flush through a clean file, so that no inode is written   G: one thread for four journals   D: RWF_DSYNC   p: a broker's threads on one core
//   h: sectors of 512 bytes   m: no block for the end mark   t: brokers in turn   q: a quarter of the bytes
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>
#define MOST 200000
#define HAS(c) (strchr(flags, c) != 0)
long N, T, t0, dur, G, bytes, S[24][MOST], E[24][MOST];
int J[24], O[24], clean, cnt[24];
char flags[32], *buf;
long now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
void put(int *fd, long i, long at, long size, aio_context_t cx) {
  if (HAS('D')) { struct iovec v = {buf, size}; pwritev2(fd[i], &v, 1, at, RWF_DSYNC); return; }
  if (HAS('G') && !HAS(fd == J ? 'J' : 'O')) {
    for (int k = 0; k < G; k++) { pwrite(fd[i + k], buf, size, at); sync_file_range(fd[i + k], 0, 0, SYNC_FILE_RANGE_WRITE); }
    for (int k = G; k--;) sync_file_range(fd[i + k], 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
  } else if (G == 1) { if (pwrite(fd[i], buf, size, at) != size) { perror("write"); exit(1); } }
  else {
    struct iocb c[4] = {0}, *p[4]; struct io_event e[4];
    for (int k = 0; k < G; k++) { p[k] = c + k; c[k] = (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd[i + k], .aio_buf = (long)buf, .aio_nbytes = size, .aio_offset = at}; }
    syscall(SYS_io_submit, cx, G, p); syscall(SYS_io_getevents, cx, G, G, e, 0);
  }
  if (HAS('f') && !(fd == J && HAS('n'))) fdatasync(clean); else for (int k = 0; k < G; k++) fdatasync(fd[i + k]);
}
sem_t baton[24];
void *run(void *a) {
  long i = (long)a, ph = HAS('t') ? i * 6 / N * T / 6 : 0, p = 0, o = 0, last = t0, next = t0 + ph + T, u = HAS('h') ? 512 : 4096, base = HAS('s') ? bytes : 0;
  if (HAS('p')) { cpu_set_t all, one; sched_getaffinity(0, sizeof all, &all); CPU_ZERO(&one); for (int c = 0, n = 0; c < 64; c++) if (CPU_ISSET(c, &all) && n++ == i * 6 / N * 2) CPU_SET(c, &one); sched_setaffinity(0, sizeof one, &one); }
  aio_context_t cx = 0; if (G > 1) syscall(SYS_io_setup, 8, &cx);
  for (;;) {
    long n = now(); if (next > n) usleep(next - n);
    long step = HAS('k') ? 1 : HAS('K') ? 2 : 0, heir = i / 4 * 4 + (i + step) % 4;
    if (step) sem_wait(baton + i);
    n = now(); if (n > t0 + dur) { sem_post(baton + heir); break; }
    next = T ? t0 + ph + ((n - t0 - ph) / T + 1) * T : 0;
    long raw = (n - last) * (HAS('q') ? 54 : HAS('x') ? 432 : 216) / N; if (raw > 4000000) raw = 4000000;
    long b = (raw + u) / u * u, ob = raw / 12 + 100; last = n;
    if (p + b + 4096 > bytes) p = o = 0;
    long apart = HAS('r') ? b / 4096 * 2 / 3 * 4096 : 0; pwrite(J[i], buf, apart, p);
    put(J, i, p + apart, b - apart + (HAS('m') ? 0 : u), cx); p += b;
    if (!HAS('1')) { long from = o / u * u; o += ob; put(O, i, base + from, (o + u) / u * u - from, cx); }
    if (step) sem_post(baton + heir);
    if (HAS('r')) posix_fadvise(J[i], p - b, b / 4096 * 2 / 3 * 4096, POSIX_FADV_DONTNEED);
    long e = now(); for (int k = 0; k < G; k++) { S[i + k][cnt[i + k]] = n; E[i + k][cnt[i + k]++] = e; }
  }
  if (G > 1) syscall(SYS_io_destroy, cx);
  return 0;
}
int cmp(const void *a, const void *b) { return *(long *)a - *(long *)b; }
void st(long *v) {
  FILE *f = fopen("/sys/block/vda/stat", "r"); for (int i = 0; i < 17; i++) fscanf(f, "%ld", v + i); fclose(f);
  long c[7]; f = fopen("/proc/stat", "r"); fscanf(f, "cpu %ld %ld %ld %ld %ld %ld %ld", c, c + 1, c + 2, c + 3, c + 4, c + 5, c + 6); fclose(f);
  struct rusage r; getrusage(RUSAGE_SELF, &r); v[18] = r.ru_nvcsw; v[19] = (r.ru_utime.tv_sec + r.ru_stime.tv_sec) * 1000000 + r.ru_utime.tv_usec + r.ru_stime.tv_usec;
  v[17] = c[0] + c[1] + c[2] + c[5] + c[6];
}
int make(long i, char kind, long size, int is_new, int direct) {
  char n[99]; sprintf(n, "d%ld", i); mkdir(n, 0700); sprintf(n, "d%ld/%c%ld%s", i, kind, size, is_new ? "new" : "");
  if (is_new) unlink(n);
  int fd = open(n, O_RDWR | O_CREAT | O_DIRECT, 0600), is_made = lseek(fd, 0, SEEK_END) > 0;
  if (!is_made) fallocate(fd, 0, 0, size);
  if (!is_made && !is_new) for (long x = 0; x < size; x += 1 << 20) pwrite(fd, buf, 1 << 20, x);
  fsync(fd); posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED); if (!direct) fcntl(fd, F_SETFL, 0);
  return fd;
}
int main(int c, char **v) {
  dur = atof(v[1]) * 1e6; buf = aligned_alloc(4096, 8 << 20); for (int i = 0; i < 8 << 20; i++) buf[i] = random();
  mkdir("c", 0700); for (int i = 0; i < 40; i++) { char n[9]; sprintf(n, "c/%d", i); int fd = open(n, O_RDWR | O_CREAT, 0600); if (i == 20) clean = fd; else close(fd); }
  puts("variant commits/s took wait50 wait99 max cores own sleeps kwrites kflushes MB/s");
  for (int k = 2; k < c; k++) {
    flags[0] = 0; sscanf(v[k], "%ld,%ld,%s", &N, &T, flags); G = HAS('G') ? 4 : 1;
    bytes = ((HAS('n') || dur < 3e6 ? dur : 3000000) * (HAS('x') ? 560 : 280) / N + (2 << 20)) >> 20 << 20; long ob = (bytes / 8 + (1 << 20)) >> 20 << 20;
    for (long i = 0; i < N; i++) { cnt[i] = 0; sem_init(baton + i, 0, i % 4 < (HAS('K') ? 2 : 1)); J[i] = make(i, 'j', bytes + ob, HAS('n'), HAS('J')); O[i] = HAS('s') ? dup(J[i]) : make(i, 'o', ob, 0, HAS('O')); }
    long a[20], b[20], tot = 0, took = 0, most = 0, at_most = 0; usleep(100000); st(a); t0 = now() + 2000; pthread_t t[24];
    for (long i = 0; i < N; i += G) pthread_create(t + i, 0, run, (void *)i);
    usleep(dur); st(b);
    for (int i = 0; i < N; i += G) pthread_join(t[i], 0);
    for (int i = 0; i < N; i++) { tot += cnt[i]; close(J[i]); close(O[i]); for (int j = 0; j < cnt[i]; j++) { long d = E[i][j] - S[i][j]; took += d; if (d > most) most = d, at_most = S[i][j] - t0; } }
    long w[4000];
    for (int s = 0; s < 4000; s++) {
      long at = t0 + 20000 + random() % (dur - 120000); w[s] = 0;
      for (int r = 0; r < 2; r++) { int i = (s + r * (1 + s / 6 % 5)) % 6 * (N / 6) + random() % (N / 6), j = 0; while (j < cnt[i] - 1 && S[i][j] < at) j++; if (E[i][j] - at > w[s]) w[s] = E[i][j] - at; }
    }
    qsort(w, 4000, 8, cmp); double s = dur / 1e6;
    printf("%s %.0f %.2f %.2f %.1f %.0f@%.0f %.2f %.2f %.1f %.0f %.1f %.0f\n", v[k], tot / s, took / 1e3 / tot, w[2000] / 1e3, w[3960] / 1e3, most / 1e3, at_most / 1e6, (b[17] - a[17]) / s / 100, (b[19] - a[19]) / 1. / dur, (b[18] - a[18]) / 1. / tot, (b[4] - a[4]) / s / 1e3, (b[15] - a[15]) / s / 1e3, (b[6] - a[6]) * 512 / s / 1e6);
  }
}
