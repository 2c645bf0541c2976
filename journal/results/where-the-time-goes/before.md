# Tidewater on 50 brokers at b40d1411

```
third: the slowest event was due at 24.3 s and waited 6.11 s: from producer 9 to bench-cbb1c723-9, in a batch of 191, which broker 4 acknowledged 4.24 s after it was last sent
two-thirds: the slowest event was due at 7.5 s and waited 23.97 s: from producer 0 to bench-6dc4d2b0-0, in a batch of 964, which broker 25 acknowledged 12.49 s after it was last sent
calm: the slowest event was due at 7.1 s and waited 94.79 s: from producer 4 to bench-b8a6c4a3-4, in a batch of 964, which broker 25 acknowledged 0.44 s after it was last sent; 15 x no answer from broker 25
bad-day: the slowest event was due at 70.4 s and waited 223.80 s: from producer 16 to bench-c72ca901-16, in a batch of 878, which broker 21 acknowledged 3.21 s after it was last sent; 3 x NotLeaderOrFollower from broker 21; 35 x no answer from broker 21
stampede: the slowest event was due at 9.9 s and waited 24.64 s: from producer 1 to bench-2c0d2055-1, in a batch of 964, which broker 21 acknowledged 6.33 s after it was last sent

|      order | parts checked | acked/s | p50 ms |    p99 | p99.9 | longest | untouched p99 | read p99 |  stall | own lag | moves | short s | us/event | messages/s | controllers % |
| ---------- | ------------- | ------- | ------ | ------ | ----- | ------- | ------------- | -------- | ------ | ------- | ----- | ------- | -------- | ---------- | ------------- |
|      third |      50 of 50 |  500386 |    161 |   1401 |  3703 |    6128 |          1401 |     1606 |   2108 |    56.8 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
| two-thirds |      50 of 50 |  972647 |    291 |  12059 | 21103 |   24117 |         12059 |    12059 |   3207 |    71.7 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
|       calm |      50 of 50 | 1357238 |    582 |  67109 | 88080 |   never |         66847 |    65798 |  20207 |     108 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
|    bad-day |      46 of 50 | 1264992 |    553 | 130023 | never |   never |        110100 |   128451 | 108441 |    69.6 |   827 |     180 |      0.0 |        NaN |           0.0 |
|   stampede |      46 of 50 | 1381465 |    110 |   1204 | 15008 |   25035 |          1204 |     1401 |   6567 |    78.3 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |

```

## third: 50 brokers

Ranked by Produce's mean wait. The last are ['b39', 'b32', 'b26', 'b25', 'b4'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 123 | 196.3 | 289.2 | 124 | 243 |  |
| of those over 100 ms, % | 45.84 | 85.64 | 92.86 | 45.57 | 90.17 |  |
| append to commit, mean ms | 116.5 | 182.1 | 262.9 | 117.1 | 220.7 |  |
| events led, thousands a second | 9.592 | 12.23 | 13.43 | 9.957 | 10.42 | 0.1 |
| cores stolen by the host | 0.802 | 1.724 | 2.049 | 0.6874 | 1.797 | 0.81 |
| cores of the broker | 1.113 | 1.264 | 1.493 | 1.131 | 1.005 | -0.32 |
| cores of the kernel's threads and others | 1.134 | 1.405 | 1.49 | 1.131 | 0.6352 | -0.77 |
| cores idle | 0.981 | 1.47 | 1.584 | 1.05 | 0.5518 | -0.68 |
| the processor's time for fixed work, us | 601 | 838.6 | 1300 | 611.4 | 904.2 | 0.52 |
| a disk's write until fsynced, mean ms | 15.89 | 46.09 | 56.76 | 16.17 | 50.63 | 0.88 |
| a bare echo, median ms | 16.5 | 48.7 | 76.3 | 17.1 | 54.36 | 0.73 |
| a bare echo, p99 ms | 79.5 | 199.9 | 368.8 | 88.93 | 222.7 |  |
| requests held by admission, a second | 0 | 176.4 | 1178 | 19.97 | 548.3 |  |
| steps a second | 134.7 | 200.8 | 206.8 | 140.9 | 56.66 |  |
| messages to peers, a second | 2842 | 4072 | 4596 | 2915 | 1134 |  |
| sent, MB/s | 34.16 | 42.09 | 45.83 | 35.58 | 35.79 |  |
| written, MB/s | 65.83 | 77.3 | 83.35 | 66.46 | 44.4 |  |
| device busy, % | 35.19 | 41.19 | 48.71 | 34.35 | 41.51 |  |
| `broker` threads: cores running | 0.555 | 0.613 | 0.652 | 0.5521 | 0.5144 |  |
| `broker` threads: cores waiting for a core | 0.26 | 0.293 | 0.358 | 0.2497 | 0.2552 |  |
| `journal` threads: cores running | 0.326 | 0.353 | 0.414 | 0.3261 | 0.3362 |  |
| `journal` threads: cores waiting for a core | 0.479 | 0.58 | 0.731 | 0.4608 | 0.5216 |  |
| `maintenance` threads: cores running | 0.205 | 0.252 | 0.276 | 0.2044 | 0.1116 |  |
| `maintenance` threads: cores waiting for a core | 0.201 | 0.325 | 0.386 | 0.2063 | 0.2406 |  |
| `shards` threads: cores running | 0.032 | 0.044 | 0.049 | 0.03187 | 0.0318 |  |
| `shards` threads: cores waiting for a core | 0.146 | 0.229 | 0.297 | 0.1312 | 0.2258 |  |

## two-thirds: 50 brokers

Ranked by Produce's mean wait. The last are ['b33', 'b48', 'b45', 'b19', 'b4'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 185.6 | 312.1 | 429.1 | 188.5 | 348.4 |  |
| of those over 100 ms, % | 72.79 | 97.57 | 99.4 | 71.08 | 97.9 |  |
| append to commit, mean ms | 163.9 | 269.3 | 388.5 | 171.3 | 305.4 |  |
| events led, thousands a second | 18.86 | 23.17 | 26.39 | 19.61 | 18.42 | -0.25 |
| cores stolen by the host | 0.467 | 1.578 | 1.861 | 0.5069 | 1.371 | 0.84 |
| cores of the broker | 1.37 | 1.53 | 1.576 | 1.366 | 1.299 | -0.1 |
| cores of the kernel's threads and others | 1.371 | 1.466 | 1.615 | 1.288 | 0.9152 | -0.71 |
| cores idle | 0.792 | 1.198 | 1.418 | 0.8318 | 0.4128 | -0.77 |
| the processor's time for fixed work, us | 574.9 | 791.6 | 1151 | 587.6 | 795.5 | 0.64 |
| a disk's write until fsynced, mean ms | 15.1 | 46.92 | 61.13 | 17.74 | 47.85 | 0.93 |
| a bare echo, median ms | 18.9 | 52.9 | 70.6 | 22.68 | 46.36 | 0.67 |
| a bare echo, p99 ms | 87.2 | 267.3 | 314.5 | 106.8 | 227.4 |  |
| requests held by admission, a second | 51.17 | 1483 | 1983 | 340.6 | 749.3 |  |
| steps a second | 136.2 | 186.5 | 225.5 | 141 | 71.6 |  |
| messages to peers, a second | 2392 | 3089 | 3667 | 2428 | 1104 |  |
| sent, MB/s | 64.89 | 78.65 | 88.49 | 66.94 | 61.55 |  |
| written, MB/s | 118.9 | 135.6 | 143.1 | 120 | 103.3 |  |
| device busy, % | 34.07 | 41.53 | 47.64 | 32.04 | 40.04 |  |
| `broker` threads: cores running | 0.362 | 0.654 | 0.684 | 0.4395 | 0.3924 |  |
| `broker` threads: cores waiting for a core | 0.319 | 0.436 | 0.483 | 0.3182 | 0.3588 |  |
| `journal` threads: cores running | 0.318 | 0.354 | 0.39 | 0.3135 | 0.337 |  |
| `journal` threads: cores waiting for a core | 0.67 | 0.828 | 0.925 | 0.609 | 0.7218 |  |
| `maintenance` threads: cores running | 0.321 | 0.367 | 0.379 | 0.3186 | 0.2992 |  |
| `maintenance` threads: cores waiting for a core | 0.43 | 0.622 | 0.683 | 0.3984 | 0.5548 |  |
| `network` threads: cores running | 0.298 | 0.477 | 0.494 | 0.2393 | 0.2144 |  |
| `network` threads: cores waiting for a core | 0.292 | 0.446 | 0.467 | 0.2214 | 0.2108 |  |
| `shards` threads: cores running | 0.045 | 0.053 | 0.057 | 0.04416 | 0.0356 |  |
| `shards` threads: cores waiting for a core | 0.289 | 0.428 | 0.521 | 0.2686 | 0.37 |  |

## calm: 50 brokers

Ranked by Produce's mean wait. The last are ['b4', 'b39', 'b14', 'b32', 'b19'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 235.5 | 324.9 | 465 | 230.8 | 359.7 |  |
| of those over 100 ms, % | 93.23 | 98.72 | 99.5 | 90.71 | 98.03 |  |
| append to commit, mean ms | 212.6 | 288.6 | 415.7 | 208.1 | 319.6 |  |
| events led, thousands a second | 27.44 | 33.79 | 39.72 | 27.96 | 20.73 | -0.41 |
| cores stolen by the host | 0.414 | 1.54 | 1.933 | 0.4892 | 1.467 | 0.73 |
| cores of the broker | 1.441 | 1.548 | 1.569 | 1.418 | 1.207 | -0.34 |
| cores of the kernel's threads and others | 1.431 | 1.501 | 1.581 | 1.36 | 0.8582 | -0.59 |
| cores idle | 0.678 | 1.002 | 1.245 | 0.7253 | 0.4618 | -0.68 |
| the processor's time for fixed work, us | 589.3 | 822.4 | 1007 | 593.2 | 831 | 0.76 |
| a disk's write until fsynced, mean ms | 18.7 | 44.07 | 74.07 | 19.16 | 55.16 | 0.87 |
| a bare echo, median ms | 22.9 | 45.7 | 64.1 | 23.7 | 47.68 | 0.68 |
| a bare echo, p99 ms | 106 | 314.8 | 428 | 110.5 | 333 |  |
| requests held by admission, a second | 1271 | 2897 | 4023 | 1325 | 1369 |  |
| steps a second | 141.3 | 189.1 | 221.5 | 142.3 | 66.1 |  |
| messages to peers, a second | 1962 | 2896 | 3310 | 2012 | 1022 |  |
| sent, MB/s | 91.19 | 110.8 | 130.2 | 92.76 | 67.15 |  |
| written, MB/s | 170 | 191.2 | 204.5 | 172.7 | 126.2 |  |
| device busy, % | 41.58 | 51.01 | 57.07 | 41.38 | 52.56 |  |
| `broker` threads: cores running | 0.368 | 0.536 | 0.619 | 0.3651 | 0.4118 |  |
| `broker` threads: cores waiting for a core | 0.352 | 0.426 | 0.466 | 0.3484 | 0.373 |  |
| `decode` threads: cores running | 0.01 | 0.018 | 0.021 | 0.01029 | 0.0092 |  |
| `decode` threads: cores waiting for a core | 0.054 | 0.117 | 0.157 | 0.06396 | 0.0558 |  |
| `journal` threads: cores running | 0.292 | 0.318 | 0.397 | 0.2906 | 0.314 |  |
| `journal` threads: cores waiting for a core | 0.682 | 0.822 | 0.926 | 0.67 | 0.6862 |  |
| `maintenance` threads: cores running | 0.393 | 0.455 | 0.468 | 0.396 | 0.3338 |  |
| `maintenance` threads: cores waiting for a core | 0.634 | 0.762 | 0.844 | 0.594 | 0.6802 |  |
| `network` threads: cores running | 0.328 | 0.493 | 0.515 | 0.3084 | 0.0916 |  |
| `network` threads: cores waiting for a core | 0.335 | 0.44 | 0.51 | 0.2763 | 0.1056 |  |
| `shards` threads: cores running | 0.034 | 0.041 | 0.045 | 0.03369 | 0.0254 |  |
| `shards` threads: cores waiting for a core | 0.281 | 0.423 | 0.448 | 0.2814 | 0.291 |  |

## bad-day: 49 brokers

Ranked by Produce's mean wait. The last are ['b16', 'b33', 'b45', 'b19', 'b39'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 234 | 329.8 | 377.1 | 237.4 | 356.3 |  |
| of those over 100 ms, % | 90.79 | 97.31 | 98.62 | 90.04 | 97.19 |  |
| append to commit, mean ms | 212.8 | 302.2 | 341.8 | 215.1 | 314.9 |  |
| events led, thousands a second | 27.34 | 33.58 | 35.48 | 27.3 | 22.9 | -0.23 |
| cores stolen by the host | 0.405 | 1.104 | 1.839 | 0.4529 | 1.048 | 0.62 |
| cores of the broker | 1.329 | 1.396 | 1.452 | 1.287 | 1.239 | -0.07 |
| cores of the kernel's threads and others | 1.445 | 1.521 | 2.053 | 1.41 | 1.135 | -0.34 |
| cores idle | 0.775 | 1.051 | 1.552 | 0.8456 | 0.5728 | -0.73 |
| the processor's time for fixed work, us | 580.4 | 768.5 | 1027 | 597.4 | 748.8 | 0.76 |
| a disk's write until fsynced, mean ms | 18.56 | 39.31 | 8.048e+09 | 1.829e+08 | 37.28 | 0.12 |
| a bare echo, median ms | 23.3 | 43.4 | 53 | 24.62 | 36.34 | 0.54 |
| a bare echo, p99 ms | 121.2 | 218 | 398.5 | 130.4 | 196.2 |  |
| requests held by admission, a second | 1229 | 2679 | 3156 | 1212 | 1300 |  |
| steps a second | 102.6 | 122.1 | 174.4 | 104 | 73.21 |  |
| messages to peers, a second | 2262 | 2941 | 3547 | 2327 | 1544 |  |
| sent, MB/s | 91.93 | 112.3 | 118.2 | 91.37 | 75.55 |  |
| written, MB/s | 156.8 | 174.9 | 183.8 | 154 | 131.8 |  |
| device busy, % | 39.89 | 48.72 | 54.85 | 39.24 | 47.79 |  |
| `broker` threads: cores running | 0.368 | 0.501 | 0.535 | 0.3737 | 0.4158 |  |
| `broker` threads: cores waiting for a core | 0.313 | 0.384 | 0.407 | 0.3045 | 0.352 |  |
| `journal` threads: cores running | 0.251 | 0.29 | 0.308 | 0.2451 | 0.2636 |  |
| `journal` threads: cores waiting for a core | 0.544 | 0.658 | 0.7 | 0.5092 | 0.5908 |  |
| `maintenance` threads: cores running | 0.281 | 0.326 | 0.344 | 0.2656 | 0.2652 |  |
| `maintenance` threads: cores waiting for a core | 0.469 | 0.586 | 0.619 | 0.4312 | 0.5298 |  |
| `metadata` threads: cores running | 0.014 | 0.02 | 0.021 | 0.01432 | 0.0196 |  |
| `metadata` threads: cores waiting for a core | 0.093 | 0.148 | 0.18 | 0.09184 | 0.148 |  |
| `network` threads: cores running | 0.339 | 0.465 | 0.481 | 0.3143 | 0.2 |  |
| `network` threads: cores waiting for a core | 0.28 | 0.382 | 0.399 | 0.254 | 0.2112 |  |
| `shards` threads: cores running | 0.042 | 0.05 | 0.055 | 0.0415 | 0.0354 |  |
| `shards` threads: cores waiting for a core | 0.25 | 0.33 | 0.385 | 0.2456 | 0.2826 |  |
