# Tidewater on 150 brokers at 7a62d512

```
warm-up: the slowest event was due at 23.5 s and waited 3.25 s: from producer 0 to bench-4fd0c9cd-0, in a batch of 964, which broker 103 acknowledged 2.42 s after it was last sent
bad-day: the slowest event was due at 179.4 s and waited 30.31 s: from producer 63 to bench-df5cd067-63, in a batch of 964, which broker 18 acknowledged 0.25 s after it was last sent; 5 x no answer from broker 5

|   order | parts checked | acked/s | p50 ms | p99 | p99.9 | longest | untouched p99 | read p99 | stall | own lag | moves | short s | us/event | messages/s | controllers % |
| ------- | ------------- | ------- | ------ | --- | ----- | ------- | ------------- | -------- | ----- | ------- | ----- | ------- | -------- | ---------- | ------------- |
| warm-up |      75 of 75 | 1500009 |   42.2 | 305 |   700 |    3260 |           305 |      438 |  1829 |    67.1 |   356 |     0.0 |      0.0 |        NaN |           0.0 |
| bad-day |      75 of 75 | 1500010 |   48.9 | 317 |   958 |   30409 |           315 |      451 |  2883 |    97.3 |  3000 |     600 |      0.0 |        NaN |           0.0 |

```

## warm-up: 150 brokers

Ranked by Produce's mean wait. The last are ['b81', 'b115', 'b131', 'b125', 'b132', 'b14', 'b136', 'b124', 'b111', 'b129', 'b133', 'b123', 'b138', 'b42', 'b117'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 30.22 | 48.6 | 118.8 | 30.83 | 64.82 |  |
| of those over 100 ms, % | 1.435 | 8.356 | 47.27 | 2.143 | 16.24 |  |
| append to commit, mean ms | 27.03 | 44.52 | 105.2 | 27.82 | 57.36 |  |
| events led, thousands a second | 9.895 | 12.04 | 15.7 | 10.09 | 9.158 | -0.21 |
| cores stolen by the host | 0.189 | 0.698 | 2.005 | 0.2383 | 0.8538 | 0.73 |
| cores of the broker | 0.82 | 0.955 | 1.121 | 0.8055 | 0.8957 | 0.36 |
| cores of the kernel's threads and others | 1.547 | 1.864 | 2.062 | 1.536 | 1.252 | -0.42 |
| cores idle | 1.308 | 1.85 | 2.16 | 1.409 | 0.9859 | -0.5 |
| the processor's time for fixed work, us | 352.5 | 452.1 | 605.8 | 362.4 | 467.8 | 0.64 |
| a disk's write until fsynced, mean ms | 7.886 | 11.72 | 26.12 | 8.024 | 15.11 | 0.86 |
| a bare echo, median ms | 5.5 | 11.9 | 22.1 | 6.275 | 12.49 | 0.69 |
| a bare echo, p99 ms | 24.7 | 77.9 | 195.2 | 32.71 | 90.17 |  |
| requests held by admission, a second | 0 | 0 | 3.853 | 0.0003259 | 0.4765 |  |
| steps a second | 616.2 | 740.7 | 843.9 | 620.8 | 387 |  |
| messages to peers, a second | 5833 | 6269 | 6638 | 5753 | 4171 |  |
| sent, MB/s | 35.3 | 42.26 | 53.85 | 36 | 32.34 |  |
| written, MB/s | 44.49 | 47.94 | 53.17 | 44.68 | 40.8 |  |
| device busy, % | 38.29 | 56.47 | 70.14 | 35.47 | 39.02 |  |
| `broker` threads: cores running | 0.35 | 0.424 | 0.457 | 0.3645 | 0.3058 |  |
| `broker` threads: cores waiting for a core | 0.26 | 0.343 | 0.449 | 0.2543 | 0.3462 |  |
| `journal` threads: cores running | 0.28 | 0.328 | 0.372 | 0.2764 | 0.2897 |  |
| `journal` threads: cores waiting for a core | 0.423 | 0.538 | 0.711 | 0.4079 | 0.5343 |  |
| `maintenance` threads: cores running | 0.013 | 0.017 | 0.025 | 0.01259 | 0.01733 |  |
| `maintenance` threads: cores waiting for a core | 0.012 | 0.027 | 0.058 | 0.01264 | 0.03373 |  |
| `network` threads: cores running | 0.183 | 0.276 | 0.429 | 0.1339 | 0.2547 |  |
| `network` threads: cores waiting for a core | 0.235 | 0.347 | 0.841 | 0.1824 | 0.3953 |  |

## bad-day: 149 brokers

Ranked by Produce's mean wait. The last are ['b140', 'b133', 'b72', 'b122', 'b124', 'b73', 'b119', 'b144', 'b136', 'b111', 'b14', 'b117', 'b138', 'b118', 'b42'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 35.94 | 49.26 | 81.6 | 36.1 | 57.7 |  |
| of those over 100 ms, % | 2.354 | 6.155 | 24.92 | 2.229 | 10.05 |  |
| append to commit, mean ms | 31.48 | 43.43 | 67.96 | 31.79 | 50.17 |  |
| events led, thousands a second | 9.902 | 12.25 | 15.62 | 10.1 | 9.601 | -0.09 |
| cores stolen by the host | 0.174 | 0.421 | 1.335 | 0.1864 | 0.6646 | 0.65 |
| cores of the broker | 0.679 | 0.848 | 1.022 | 0.68 | 0.8147 | 0.65 |
| cores of the kernel's threads and others | 1.454 | 1.746 | 1.882 | 1.481 | 1.325 | -0.19 |
| cores idle | 1.621 | 1.924 | 2.102 | 1.64 | 1.185 | -0.66 |
| the processor's time for fixed work, us | 353.8 | 454.9 | 651.3 | 359.9 | 487.8 | 0.76 |
| a disk's write until fsynced, mean ms | 11 | 14.67 | 36.29 | 11.27 | 16.42 | 0.58 |
| a bare echo, median ms | 5.5 | 10.9 | 24.6 | 5.99 | 12.41 | 0.7 |
| a bare echo, p99 ms | 29.5 | 71.5 | 130.4 | 34.95 | 88.83 |  |
| requests held by admission, a second | 0 | 0.002 | 3.082 | 0.01395 | 0.8066 |  |
| steps a second | 412.4 | 478.7 | 533 | 422.5 | 316.6 |  |
| messages to peers, a second | 5365 | 5739 | 6529 | 5408 | 4526 |  |
| sent, MB/s | 35.53 | 42.93 | 53.77 | 36.15 | 34.13 |  |
| written, MB/s | 41.41 | 44.71 | 49.85 | 41.28 | 40.9 |  |
| device busy, % | 23.73 | 35.66 | 39.88 | 22.48 | 32 |  |
| `broker` threads: cores running | 0.373 | 0.41 | 0.434 | 0.376 | 0.3122 |  |
| `broker` threads: cores waiting for a core | 0.173 | 0.266 | 0.4 | 0.1732 | 0.2785 |  |
| `journal` threads: cores running | 0.176 | 0.215 | 0.264 | 0.1759 | 0.2089 |  |
| `journal` threads: cores waiting for a core | 0.237 | 0.388 | 0.548 | 0.2447 | 0.3975 |  |
| `maintenance` threads: cores running | 0.012 | 0.016 | 0.024 | 0.01238 | 0.0166 |  |
| `maintenance` threads: cores waiting for a core | 0.009 | 0.02 | 0.052 | 0.009843 | 0.02667 |  |
| `metadata` threads: cores running | 0.011 | 0.015 | 0.024 | 0.01129 | 0.017 |  |
| `metadata` threads: cores waiting for a core | 0.026 | 0.058 | 0.129 | 0.02816 | 0.0794 |  |
| `network` threads: cores running | 0.086 | 0.258 | 0.398 | 0.0914 | 0.2433 |  |
| `network` threads: cores waiting for a core | 0.1 | 0.298 | 0.755 | 0.111 | 0.3256 |  |
