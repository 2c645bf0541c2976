# Tidewater on 50 brokers at 02be78cc

```
third: the slowest event was due at 16.8 s and waited 6.99 s: from producer 440 to bench-53c5d79c-40, in a batch of 1, which broker 5 acknowledged 6.84 s after it was last sent
two-thirds: the slowest event was due at 11.4 s and waited 23.57 s: from producer 0 to bench-042e7abf-0, in a batch of 964, which broker 2 acknowledged 8.23 s after it was last sent
calm: the slowest event was due at 18.6 s and waited 156.80 s: from producer 0 to bench-042e7abf-0, in a batch of 964, which broker 2 acknowledged 26.02 s after it was last sent; 10 x no answer from broker 2
bad-day: the slowest event was due at 40.9 s and waited 120.03 s: from producer 0 to bench-4f3a110f-0, in a batch of 964, which broker 3 acknowledged 4.25 s after it was last sent; 15 x no answer from broker 3
stampede: the slowest event was due at 9.1 s and waited 23.58 s: from producer 14 to bench-3e7395bc-14, in a batch of 964, which broker 9 acknowledged 15.08 s after it was last sent

|      order | parts checked | acked/s | p50 ms |   p99 |  p99.9 | longest | untouched p99 | read p99 | stall | own lag | moves | short s | us/event | messages/s | controllers % |
| ---------- | ------------- | ------- | ------ | ----- | ------ | ------- | ------------- | -------- | ----- | ------- | ----- | ------- | -------- | ---------- | ------------- |
|      third |      50 of 50 |  500677 |   80.4 |  1204 |   3015 |    7012 |          1204 |     1507 |  3312 |     367 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
| two-thirds |      50 of 50 |  987489 |    180 | 10027 |  18088 |   24117 |         10027 |    10027 |  2510 |     137 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
|       calm |      50 of 50 | 1434248 |    311 | 49021 |  never |   never |         46137 |    48234 | 11541 |    94.2 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
|    bad-day |      50 of 50 | 1471236 |    251 | 56099 | 110100 |   never |         55575 |    55575 | 39717 |    90.1 |   899 |     180 |      0.0 |        NaN |           0.0 |
|   stampede |      44 of 50 | 1315007 |    130 |  6521 |  14025 |   24117 |          6521 |     6619 |  6016 |     129 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |

```

## third: 50 brokers

Ranked by Produce's mean wait. The last are ['b1', 'b2', 'b3', 'b6', 'b8'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 59.35 | 98.5 | 156.7 | 59.39 | 123.7 |  |
| of those over 100 ms, % | 11.97 | 34.7 | 67.25 | 11.64 | 47.05 |  |
| append to commit, mean ms | 56.56 | 94.44 | 141 | 55.82 | 113.2 |  |
| events led, thousands a second | 9.973 | 11.96 | 12.94 | 9.957 | 10.46 | -0.02 |
| cores stolen by the host | 0.431 | 1.264 | 2.025 | 0.4788 | 1.113 | 0.74 |
| cores of the broker | 0.957 | 1.14 | 1.255 | 0.9618 | 1.032 | 0.05 |
| cores of the kernel's threads and others | 1.257 | 1.571 | 1.879 | 1.282 | 1.049 | -0.62 |
| cores idle | 1.266 | 1.561 | 1.801 | 1.258 | 0.794 | -0.67 |
| the processor's time for fixed work, us | 560.6 | 1082 | 1247 | 608.3 | 967.2 | 0.71 |
| a disk's write until fsynced, mean ms | 9.724 | 16.87 | 40.33 | 9.85 | 24.23 | 0.87 |
| a bare echo, median ms | 11.1 | 28.2 | 38.4 | 11.71 | 28.86 | 0.69 |
| a bare echo, p99 ms | 48.7 | 175.2 | 238.2 | 61.16 | 160.1 |  |
| requests held by admission, a second | 0 | 0.286 | 49.05 | 1.138 | 1.484 |  |
| steps a second | 381.8 | 528.7 | 1061 | 395.1 | 192.7 |  |
| messages to peers, a second | 4568 | 5451 | 6190 | 4513 | 2705 |  |
| sent, MB/s | 36.2 | 42.35 | 44.41 | 36.13 | 36.88 |  |
| written, MB/s | 44.04 | 47.7 | 54.24 | 44.69 | 40.5 |  |
| device busy, % | 36.19 | 46.77 | 61.51 | 34.22 | 37.14 |  |
| `broker` threads: cores running | 0.557 | 0.622 | 0.648 | 0.5528 | 0.5102 |  |
| `broker` threads: cores waiting for a core | 0.26 | 0.296 | 0.367 | 0.2559 | 0.2866 |  |
| `journal` threads: cores running | 0.355 | 0.393 | 0.403 | 0.3524 | 0.3562 |  |
| `journal` threads: cores waiting for a core | 0.405 | 0.527 | 0.634 | 0.4072 | 0.507 |  |
| `maintenance` threads: cores running | 0.02 | 0.026 | 0.032 | 0.02044 | 0.0274 |  |
| `maintenance` threads: cores waiting for a core | 0.018 | 0.039 | 0.049 | 0.01858 | 0.0388 |  |
| `network` threads: cores running | 0 | 0.242 | 0.434 | 0.02804 | 0.128 |  |
| `network` threads: cores waiting for a core | 0 | 0.215 | 0.371 | 0.02604 | 0.107 |  |

## two-thirds: 50 brokers

Ranked by Produce's mean wait. The last are ['b6', 'b3', 'b10', 'b2', 'b43'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 127 | 200.9 | 418.4 | 126.3 | 300.6 |  |
| of those over 100 ms, % | 50.98 | 81.36 | 99.61 | 47.72 | 87.29 |  |
| append to commit, mean ms | 119.4 | 186.5 | 498.2 | 116.3 | 293.9 |  |
| events led, thousands a second | 19.87 | 24.12 | 26.24 | 20.18 | 15.86 | -0.52 |
| cores stolen by the host | 0.437 | 1.257 | 2.337 | 0.4633 | 1.529 | 0.9 |
| cores of the broker | 1.226 | 1.372 | 1.425 | 1.235 | 1.067 | -0.53 |
| cores of the kernel's threads and others | 1.398 | 1.627 | 1.713 | 1.369 | 0.8096 | -0.87 |
| cores idle | 0.899 | 1.2 | 1.348 | 0.919 | 0.5792 | -0.63 |
| the processor's time for fixed work, us | 570.6 | 748 | 1145 | 572.1 | 807.3 | 0.57 |
| a disk's write until fsynced, mean ms | 13.6 | 32.77 | 81.91 | 14.58 | 44.83 | 0.89 |
| a bare echo, median ms | 22 | 49.6 | 104.3 | 24.12 | 60.18 | 0.58 |
| a bare echo, p99 ms | 88.1 | 246.3 | 544.1 | 103 | 301.2 |  |
| requests held by admission, a second | 0.133 | 1275 | 2127 | 168.6 | 1245 |  |
| steps a second | 269.7 | 391.3 | 656.9 | 289.7 | 120.4 |  |
| messages to peers, a second | 3448 | 4399 | 5201 | 3462 | 1328 |  |
| sent, MB/s | 69.1 | 82.86 | 89.04 | 69.76 | 52.99 |  |
| written, MB/s | 76.01 | 82.93 | 91.52 | 76.81 | 71.19 |  |
| device busy, % | 31.45 | 36.31 | 52.04 | 30.53 | 36.51 |  |
| `broker` threads: cores running | 0.439 | 0.639 | 0.655 | 0.4655 | 0.4548 |  |
| `broker` threads: cores waiting for a core | 0.318 | 0.4 | 0.434 | 0.3209 | 0.3066 |  |
| `journal` threads: cores running | 0.449 | 0.477 | 0.522 | 0.4461 | 0.4506 |  |
| `journal` threads: cores waiting for a core | 0.613 | 0.727 | 0.776 | 0.5959 | 0.5558 |  |
| `maintenance` threads: cores running | 0.032 | 0.038 | 0.067 | 0.03113 | 0.0426 |  |
| `maintenance` threads: cores waiting for a core | 0.047 | 0.064 | 0.191 | 0.04462 | 0.099 |  |
| `network` threads: cores running | 0.34 | 0.478 | 0.504 | 0.2814 | 0.103 |  |
| `network` threads: cores waiting for a core | 0.286 | 0.385 | 0.398 | 0.2313 | 0.0816 |  |

## calm: 50 brokers

Ranked by Produce's mean wait. The last are ['b3', 'b21', 'b19', 'b2', 'b43'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 173.1 | 254.8 | 529.2 | 172.8 | 334.9 |  |
| of those over 100 ms, % | 80.49 | 95.9 | 98.74 | 78.3 | 90.75 |  |
| append to commit, mean ms | 160.5 | 221 | 675.3 | 158.1 | 342.2 |  |
| events led, thousands a second | 30.06 | 34.89 | 37.15 | 30.03 | 16.74 | -0.71 |
| cores stolen by the host | 0.442 | 1.425 | 2.037 | 0.453 | 1.516 | 0.81 |
| cores of the broker | 1.339 | 1.423 | 1.448 | 1.325 | 1.003 | -0.72 |
| cores of the kernel's threads and others | 1.437 | 1.582 | 1.646 | 1.438 | 0.7836 | -0.81 |
| cores idle | 0.748 | 0.967 | 1.37 | 0.767 | 0.6876 | 0 |
| the processor's time for fixed work, us | 588.5 | 723.4 | 1115 | 575.6 | 831 | 0.64 |
| a disk's write until fsynced, mean ms | 15.56 | 32.76 | 60.41 | 15.92 | 39.06 | 0.7 |
| a bare echo, median ms | 31.7 | 50.9 | 88.1 | 34.55 | 44.2 | 0.18 |
| a bare echo, p99 ms | 116 | 292.4 | 686.9 | 135.8 | 302.6 |  |
| requests held by admission, a second | 854.1 | 2409 | 3479 | 941.5 | 1142 |  |
| steps a second | 270.7 | 353.2 | 648.3 | 287.7 | 139.8 |  |
| messages to peers, a second | 3238 | 4062 | 4826 | 3273 | 1296 |  |
| sent, MB/s | 100.9 | 119.6 | 133.1 | 102.1 | 54.64 |  |
| written, MB/s | 108.7 | 118.9 | 120.6 | 110.3 | 85.54 |  |
| device busy, % | 33.14 | 40.6 | 52.85 | 33.24 | 38.47 |  |
| `broker` threads: cores running | 0.355 | 0.459 | 0.58 | 0.364 | 0.361 |  |
| `broker` threads: cores waiting for a core | 0.371 | 0.422 | 0.443 | 0.3647 | 0.3098 |  |
| `journal` threads: cores running | 0.425 | 0.457 | 0.465 | 0.4285 | 0.3722 |  |
| `journal` threads: cores waiting for a core | 0.679 | 0.754 | 0.763 | 0.6668 | 0.5468 |  |
| `maintenance` threads: cores running | 0.051 | 0.069 | 0.091 | 0.05224 | 0.0724 |  |
| `maintenance` threads: cores waiting for a core | 0.092 | 0.159 | 0.219 | 0.09507 | 0.1684 |  |
| `metadata` threads: cores running | 0.011 | 0.015 | 0.02 | 0.01069 | 0.017 |  |
| `metadata` threads: cores waiting for a core | 0.06 | 0.085 | 0.141 | 0.05831 | 0.106 |  |
| `network` threads: cores running | 0.491 | 0.519 | 0.529 | 0.4483 | 0.1554 |  |
| `network` threads: cores waiting for a core | 0.36 | 0.384 | 0.4 | 0.3376 | 0.1414 |  |

## bad-day: 49 brokers

Ranked by Produce's mean wait. The last are ['b25', 'b42', 'b3', 'b21', 'b2'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 151.3 | 191.6 | 378.4 | 149.2 | 251.6 |  |
| of those over 100 ms, % | 67.83 | 85.59 | 96.06 | 65.86 | 89.43 |  |
| append to commit, mean ms | 138.4 | 166.2 | 367.6 | 136.7 | 227 |  |
| events led, thousands a second | 27.88 | 32.51 | 33.22 | 27.13 | 23.05 | -0.27 |
| cores stolen by the host | 0.32 | 0.86 | 2.04 | 0.3812 | 1.036 | 0.78 |
| cores of the broker | 1.204 | 1.273 | 1.343 | 1.159 | 1.198 | 0.1 |
| cores of the kernel's threads and others | 1.505 | 1.611 | 1.768 | 1.445 | 1.189 | -0.51 |
| cores idle | 0.939 | 1.25 | 1.927 | 1.002 | 0.563 | -0.66 |
| the processor's time for fixed work, us | 556.9 | 685.3 | 1491 | 553.8 | 884.3 | 0.89 |
| a disk's write until fsynced, mean ms | 14.52 | 23.18 | 62.92 | 14.91 | 32.41 | 0.8 |
| a bare echo, median ms | 26.2 | 42.2 | 80.3 | 26.7 | 45.76 | 0.69 |
| a bare echo, p99 ms | 109.2 | 209.2 | 446.4 | 114.6 | 231.9 |  |
| requests held by admission, a second | 485.4 | 1968 | 2965 | 705.4 | 1534 |  |
| steps a second | 248.9 | 353.8 | 570.2 | 276 | 137 |  |
| messages to peers, a second | 3738 | 4308 | 4654 | 3738 | 2343 |  |
| sent, MB/s | 95.85 | 109.5 | 112.3 | 92.55 | 77.32 |  |
| written, MB/s | 103.1 | 109.7 | 120.3 | 101.3 | 97.67 |  |
| device busy, % | 29.61 | 36.99 | 55.89 | 30.06 | 36.41 |  |
| `broker` threads: cores running | 0.398 | 0.433 | 0.597 | 0.4058 | 0.3836 |  |
| `broker` threads: cores waiting for a core | 0.308 | 0.352 | 0.418 | 0.2948 | 0.379 |  |
| `hawser` threads: cores running | 0.01 | 0.012 | 0.015 | 0.009614 | 0.0136 |  |
| `hawser` threads: cores waiting for a core | 0.052 | 0.072 | 0.113 | 0.04939 | 0.0908 |  |
| `journal` threads: cores running | 0.285 | 0.322 | 0.347 | 0.2733 | 0.3156 |  |
| `journal` threads: cores waiting for a core | 0.505 | 0.587 | 0.657 | 0.4623 | 0.6156 |  |
| `maintenance` threads: cores running | 0.052 | 0.069 | 0.132 | 0.05061 | 0.0806 |  |
| `maintenance` threads: cores waiting for a core | 0.08 | 0.152 | 0.38 | 0.08223 | 0.2018 |  |
| `metadata` threads: cores running | 0.017 | 0.022 | 0.03 | 0.01673 | 0.0254 |  |
| `metadata` threads: cores waiting for a core | 0.082 | 0.132 | 0.209 | 0.07884 | 0.1556 |  |
| `network` threads: cores running | 0.418 | 0.472 | 0.492 | 0.3786 | 0.344 |  |
| `network` threads: cores waiting for a core | 0.289 | 0.353 | 0.397 | 0.263 | 0.289 |  |
| `reads` threads: cores running | 0.012 | 0.021 | 0.04 | 0.01198 | 0.0128 |  |
| `reads` threads: cores waiting for a core | 0.022 | 0.035 | 0.079 | 0.02045 | 0.0326 |  |
