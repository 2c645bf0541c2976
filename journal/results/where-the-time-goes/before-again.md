# Tidewater on 50 brokers at b40d1411, on the same machines as 02be78cc

```
third: the slowest event was due at 20.3 s and waited 13.11 s: from producer 25 to bench-cc1afd74-25, in a batch of 67, which broker 21 acknowledged 11.87 s after it was last sent
two-thirds: the slowest event was due at 5.3 s and waited 25.32 s: from producer 1 to bench-3efd1e95-1, in a batch of 964, which broker 21 acknowledged 19.80 s after it was last sent
calm: the slowest event was due at 11.9 s and waited 103.59 s: from producer 3 to bench-915ade1f-3, in a batch of 964, which broker 2 acknowledged 4.83 s after it was last sent; 3 x NotLeaderOrFollower from broker 7; 15 x no answer from broker 2

|      order | parts checked | acked/s | p50 ms |   p99 | p99.9 | longest | untouched p99 | read p99 | stall | own lag | moves | short s | us/event | messages/s | controllers % |
| ---------- | ------------- | ------- | ------ | ----- | ----- | ------- | ------------- | -------- | ----- | ------- | ----- | ------- | -------- | ---------- | ------------- |
|      third |      50 of 50 |  500929 |   91.1 |  1106 |  3211 |   13042 |          1106 |     1303 |  3348 |    80.9 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
| two-thirds |      50 of 50 |  989561 |    151 |  7700 | 21103 |   25035 |          7700 |     7832 |  4812 |    88.6 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |
|       calm |      50 of 50 | 1431347 |    422 | 51905 | 81789 |  100139 |         51905 |    50070 | 16300 |     120 |   0.0 |     0.0 |      0.0 |        NaN |           0.0 |

```

## third: 50 brokers

Ranked by Produce's mean wait. The last are ['b1', 'b17', 'b21', 'b44', 'b2'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 86.53 | 143.9 | 253 | 81.36 | 195 |  |
| of those over 100 ms, % | 21.45 | 54.79 | 95.53 | 20.71 | 65.89 |  |
| append to commit, mean ms | 82.05 | 135.4 | 216.7 | 77.28 | 173.3 |  |
| events led, thousands a second | 9.244 | 10.71 | 12.05 | 9.441 | 9.189 | 0.05 |
| cores stolen by the host | 0.408 | 1.545 | 2.193 | 0.458 | 1.885 | 0.8 |
| cores of the broker | 1 | 1.073 | 1.172 | 1.001 | 0.9082 | -0.27 |
| cores of the kernel's threads and others | 1.238 | 1.404 | 1.454 | 1.236 | 0.5722 | -0.81 |
| cores idle | 1.305 | 1.574 | 1.769 | 1.294 | 0.6198 | -0.72 |
| the processor's time for fixed work, us | 582.1 | 1005 | 1627 | 595.3 | 1076 | 0.69 |
| a disk's write until fsynced, mean ms | 8.285 | 30.66 | 66.73 | 9.729 | 37.65 | 0.83 |
| a bare echo, median ms | 9.4 | 31.4 | 57.7 | 12.25 | 34.34 | 0.6 |
| a bare echo, p99 ms | 46.5 | 194 | 353.9 | 61.37 | 226.5 |  |
| requests held by admission, a second | 0 | 18.07 | 605.2 | 3.256 | 158.2 |  |
| steps a second | 175.1 | 202.1 | 274.9 | 172.7 | 70.08 |  |
| messages to peers, a second | 3779 | 4498 | 4749 | 3731 | 1515 |  |
| sent, MB/s | 33.47 | 38.13 | 42.06 | 34.07 | 32.24 |  |
| written, MB/s | 66.25 | 75.77 | 81.86 | 67.44 | 55.41 |  |
| device busy, % | 35.24 | 42.52 | 54.79 | 34.44 | 47.56 |  |
| `broker` threads: cores running | 0.558 | 0.597 | 0.641 | 0.5583 | 0.511 |  |
| `broker` threads: cores waiting for a core | 0.223 | 0.256 | 0.272 | 0.2196 | 0.2346 |  |
| `journal` threads: cores running | 0.257 | 0.281 | 0.291 | 0.2572 | 0.2042 |  |
| `journal` threads: cores waiting for a core | 0.359 | 0.477 | 0.495 | 0.3565 | 0.4588 |  |
| `maintenance` threads: cores running | 0.145 | 0.175 | 0.218 | 0.1479 | 0.1502 |  |
| `maintenance` threads: cores waiting for a core | 0.116 | 0.281 | 0.302 | 0.1247 | 0.2684 |  |
| `shards` threads: cores running | 0.029 | 0.037 | 0.048 | 0.02789 | 0.0282 |  |
| `shards` threads: cores waiting for a core | 0.07 | 0.165 | 0.233 | 0.07553 | 0.1894 |  |

## two-thirds: 50 brokers

Ranked by Produce's mean wait. The last are ['b9', 'b19', 'b21', 'b2', 'b3'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 112.4 | 171.5 | 475.8 | 113.3 | 312.1 |  |
| of those over 100 ms, % | 36.98 | 71.75 | 100 | 36.34 | 77.88 |  |
| append to commit, mean ms | 102.6 | 156.3 | 387.5 | 102.3 | 261.8 |  |
| events led, thousands a second | 18.88 | 21.9 | 25.09 | 19.41 | 16.45 | -0.24 |
| cores stolen by the host | 0.286 | 0.795 | 2.141 | 0.3184 | 1.197 | 0.82 |
| cores of the broker | 1.363 | 1.448 | 1.49 | 1.327 | 1.195 | -0.41 |
| cores of the kernel's threads and others | 1.435 | 1.504 | 1.52 | 1.393 | 0.9784 | -0.77 |
| cores idle | 0.904 | 1.233 | 1.544 | 0.9427 | 0.625 | -0.59 |
| the processor's time for fixed work, us | 548.2 | 715 | 1758 | 560 | 940.1 | 0.83 |
| a disk's write until fsynced, mean ms | 11.15 | 18.06 | 96.55 | 11.32 | 55.63 | 0.93 |
| a bare echo, median ms | 16.1 | 44.5 | 80.6 | 18.18 | 40.2 | 0.56 |
| a bare echo, p99 ms | 54.4 | 179.4 | 309.9 | 67.7 | 176.2 |  |
| requests held by admission, a second | 0 | 611.9 | 1168 | 57 | 803.6 |  |
| steps a second | 176.4 | 205.4 | 240.7 | 170.6 | 87.44 |  |
| messages to peers, a second | 3159 | 3609 | 4017 | 3106 | 1584 |  |
| sent, MB/s | 65.67 | 74.36 | 84.37 | 67.23 | 55.16 |  |
| written, MB/s | 125.5 | 135.9 | 143.8 | 126.6 | 103.2 |  |
| device busy, % | 31.06 | 37.47 | 52.33 | 31.02 | 38.62 |  |
| `broker` threads: cores running | 0.344 | 0.671 | 0.686 | 0.423 | 0.441 |  |
| `broker` threads: cores waiting for a core | 0.291 | 0.357 | 0.392 | 0.2826 | 0.3064 |  |
| `journal` threads: cores running | 0.289 | 0.305 | 0.319 | 0.2816 | 0.2818 |  |
| `journal` threads: cores waiting for a core | 0.572 | 0.684 | 0.695 | 0.5415 | 0.5536 |  |
| `maintenance` threads: cores running | 0.238 | 0.275 | 0.32 | 0.2364 | 0.2336 |  |
| `maintenance` threads: cores waiting for a core | 0.266 | 0.364 | 0.53 | 0.254 | 0.386 |  |
| `network` threads: cores running | 0.44 | 0.502 | 0.515 | 0.3234 | 0.1802 |  |
| `network` threads: cores waiting for a core | 0.342 | 0.397 | 0.404 | 0.2558 | 0.1462 |  |
| `shards` threads: cores running | 0.052 | 0.06 | 0.063 | 0.05278 | 0.0408 |  |
| `shards` threads: cores waiting for a core | 0.242 | 0.327 | 0.379 | 0.2382 | 0.2474 |  |

## calm: 50 brokers

Ranked by Produce's mean wait. The last are ['b8', 'b3', 'b2', 'b21', 'b17'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 201.1 | 271.3 | 354.4 | 201.1 | 319.5 |  |
| of those over 100 ms, % | 92.03 | 96.69 | 98.52 | 89.34 | 96.18 |  |
| append to commit, mean ms | 179.5 | 234.2 | 337.9 | 179.7 | 287.3 |  |
| events led, thousands a second | 28.95 | 32.88 | 36.1 | 29.38 | 16.66 | -0.62 |
| cores stolen by the host | 0.4 | 1.18 | 2.096 | 0.4158 | 1.528 | 0.89 |
| cores of the broker | 1.482 | 1.564 | 1.584 | 1.467 | 1.163 | -0.64 |
| cores of the kernel's threads and others | 1.419 | 1.48 | 1.51 | 1.396 | 0.7672 | -0.85 |
| cores idle | 0.66 | 0.882 | 1.161 | 0.7083 | 0.5346 | -0.52 |
| the processor's time for fixed work, us | 576 | 756.6 | 1338 | 575.2 | 870.1 | 0.69 |
| a disk's write until fsynced, mean ms | 15.93 | 31.82 | 152.2 | 16.33 | 70.02 | 0.78 |
| a bare echo, median ms | 21.7 | 41.1 | 53.5 | 22.65 | 39 | 0.5 |
| a bare echo, p99 ms | 91.9 | 239.6 | 461.8 | 116.7 | 236.6 |  |
| requests held by admission, a second | 1455 | 3267 | 3753 | 1583 | 770.7 |  |
| steps a second | 154.9 | 185.2 | 255.8 | 157.1 | 84.53 |  |
| messages to peers, a second | 2197 | 2717 | 3361 | 2214 | 1082 |  |
| sent, MB/s | 96.29 | 107.6 | 118.9 | 97.58 | 54.26 |  |
| written, MB/s | 179.8 | 195.7 | 201.7 | 180.5 | 129.1 |  |
| device busy, % | 41.45 | 47.38 | 64.68 | 40.5 | 55.36 |  |
| `broker` threads: cores running | 0.285 | 0.457 | 0.644 | 0.3268 | 0.388 |  |
| `broker` threads: cores waiting for a core | 0.356 | 0.412 | 0.442 | 0.3546 | 0.3574 |  |
| `decode` threads: cores running | 0.011 | 0.015 | 0.016 | 0.0108 | 0.0072 |  |
| `decode` threads: cores waiting for a core | 0.069 | 0.096 | 0.119 | 0.06896 | 0.0476 |  |
| `journal` threads: cores running | 0.291 | 0.328 | 0.342 | 0.2897 | 0.302 |  |
| `journal` threads: cores waiting for a core | 0.691 | 0.792 | 0.865 | 0.686 | 0.6402 |  |
| `maintenance` threads: cores running | 0.402 | 0.435 | 0.45 | 0.3941 | 0.2994 |  |
| `maintenance` threads: cores waiting for a core | 0.596 | 0.72 | 0.792 | 0.5814 | 0.6312 |  |
| `network` threads: cores running | 0.455 | 0.502 | 0.514 | 0.3909 | 0.11 |  |
| `network` threads: cores waiting for a core | 0.397 | 0.435 | 0.469 | 0.3474 | 0.1074 |  |
| `shards` threads: cores running | 0.037 | 0.045 | 0.047 | 0.03711 | 0.0268 |  |
| `shards` threads: cores waiting for a core | 0.3 | 0.407 | 0.437 | 0.3069 | 0.267 |  |
