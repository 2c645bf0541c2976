# Tidewater's shape after the speed work, as printed

## In turns with `885b8202`

`testing/bench/shapes.sh` printed these lines.

Old:

    15x12 (135 s): rate=149910 p50=13.4 p99=28.0 p999=46.8 median-second=19.6 cores=13.7 peers=14.0 lag=1.9 stolen%=3.3 retries=191 broker=7.6 journal=4.0 maintenance=0.6 network=1.2
    30x12 (139 s): rate=149986 p50=15.6 p99=33.3 p999=49.7 median-second=28.7 cores=21.6 peers=19.4 lag=2.8 stolen%=0.6 retries=478 broker=13.3 journal=7.0 maintenance=0.9
    150 (65 s): idle 2.09 cores; 10470/s p99 31.4 on 26.5; 14917/s p99 51.2 on 27.8; 21160/s p99 156 on 27.7; 29926/s p99 194 on 27.5; 41598/s p99 266 on 27.5
    fleet (29 s): 59963 of 59955/s, p50 12.5, p99 24.1, read 31.0 ms, 6.7+1.9 cores
    lone (8 s): 205 of 205/s, p50 2.6, p99 4.3, read 5.6 ms, 0.5+0.1 cores
    large (18 s): 243203 of 244182/s, p50 30.3, p99 56.6, read 59.6 ms, 1.7+0.7 cores
    slow (21 s): 19942 of 19955/s, p50 42.5, p99 77.3, read 79.4 ms, 3.0+1.0 cores, us/event 152, bytes/byte 1.28, ops/s 159, write MB/s 13.4, read
    15x2 (32 s): rate=149798 p50=13.0 p99=18.9 p999=23.0 median-second=19.1 cores=10.2 peers=14.0 lag=1.3 stolen%=0.1 retries=0.0 broker=7.9 journal=1.5 maintenance=0.6
    start (26 s): rate=150035 p50=13.1 p99=21.1 p999=26.6 median-second=20.1 cores=15.0 peers=14.0 lag=2.4 stolen%=0.7 retries=0.0 broker=8.6 journal=4.3 maintenance=2.1

New:

    15x12 (135 s): rate=150061 p50=13.1 p99=20.5 p999=24.6 median-second=19.5 cores=11.4 peers=14.0 lag=1.4 stolen%=0.3 retries=184 broker=8.3 journal=2.3 maintenance=0.6
    30x12 (140 s): rate=149978 p50=21.1 p99=42.0 p999=55.0 median-second=37.1 cores=17.8 peers=12.8 lag=3.6 stolen%=8.8 retries=483 broker=12.8 journal=3.5 maintenance=1.0
    150 (66 s): idle 2.37 cores; 10477/s p99 43.3 on 25.5; 14930/s p99 86.0 on 26.2; 20976/s p99 151 on 25.2; 30249/s p99 198 on 26.3; 41920/s p99 303 on 26.7
    fleet (29 s): 59983 of 59983/s, p50 13.4, p99 23.8, read 30.5 ms, 7.2+2.1 cores
    lone (9 s): 200 of 200/s, p50 2.3, p99 5.3, read 5.8 ms, 0.5+0.1 cores
    large (19 s): 243460 of 244431/s, p50 30.8, p99 59.9, read 62.7 ms, 1.9+0.8 cores
    slow (20 s): 19959 of 19941/s, p50 43.0, p99 75.3, read 76.8 ms, 3.1+1.0 cores, us/event 155, bytes/byte 1.28, ops/s 162, write MB/s 13.4, read
    15x2 (32 s): rate=149794 p50=13.4 p99=22.9 p999=28.9 median-second=22.8 cores=11.3 peers=14.0 lag=1.5 stolen%=0.4 retries=0.0 broker=8.8 journal=1.5 maintenance=0.7
    start (26 s): rate=149883 p50=13.3 p99=23.0 p999=29.3 median-second=23.3 cores=12.7 peers=14.0 lag=2.0 stolen%=0.3 retries=0.0 broker=8.9 journal=2.6 maintenance=0.8

Old:

    15x12 (134 s): rate=149954 p50=13.1 p99=21.2 p999=27.9 median-second=19.1 cores=13.1 peers=14.0 lag=1.4 stolen%=0.1 retries=204 broker=8.3 journal=4.0 maintenance=0.6
    30x12 (139 s): rate=150004 p50=15.7 p99=35.8 p999=54.3 median-second=27.9 cores=21.5 peers=19.5 lag=2.9 stolen%=0.4 retries=451 broker=13.1 journal=7.0 maintenance=0.9
    150 (56 s): idle 2.05 cores; 10550/s p99 31.0 on 26.6; 15006/s p99 62.2 on 28.0; 21060/s p99 187 on 28.0; 29929/s p99 234 on 27.9
    fleet (29 s): 60023 of 60024/s, p50 12.3, p99 24.8, read 32.5 ms, 6.7+1.9 cores
    lone (8 s): 195 of 195/s, p50 2.2, p99 3.6, read 4.2 ms, 0.4+0.1 cores
    large (19 s): 242945 of 243854/s, p50 29.8, p99 56.6, read 59.6 ms, 1.7+0.7 cores
    slow (20 s): 20037 of 20014/s, p50 41.5, p99 72.7, read 74.2 ms, 2.9+0.9 cores, us/event 144, bytes/byte 1.27, ops/s 160, write MB/s 13.5, read
    15x2 (32 s): rate=149950 p50=13.0 p99=19.3 p999=23.6 median-second=19.2 cores=10.2 peers=14.0 lag=1.4 stolen%=0.2 retries=0.0 broker=7.9 journal=1.5 maintenance=0.6
    start (26 s): rate=150034 p50=13.1 p99=19.7 p999=23.9 median-second=18.9 cores=14.0 peers=14.0 lag=2.5 stolen%=0.1 retries=0.0 broker=8.0 journal=3.9 maintenance=2.0

New:

    15x12 (135 s): rate=150014 p50=12.9 p99=19.7 p999=23.8 median-second=18.8 cores=10.2 peers=14.0 lag=1.4 stolen%=0.1 retries=201 broker=7.4 journal=2.0 maintenance=0.6
    30x12 (138 s): rate=150023 p50=13.5 p99=23.7 p999=31.0 median-second=21.8 cores=20.0 peers=12.8 lag=1.9 stolen%=0.6 retries=356 broker=14.1 journal=4.6 maintenance=0.9
    150 (58 s): idle 2.31 cores; 10406/s p99 30.7 on 25.5; 15020/s p99 73.2 on 27.6; 20973/s p99 95.7 on 25.6; 30047/s p99 208 on 27.2
    fleet (28 s): 59963 of 59957/s, p50 13.3, p99 21.6, read 28.7 ms, 7.7+2.1 cores
    lone (9 s): 198 of 197/s, p50 2.7, p99 4.4, read 5.4 ms, 0.6+0.1 cores
    large (19 s): 243106 of 243913/s, p50 31.1, p99 59.6, read 62.2 ms, 2.0+0.8 cores
    slow (20 s): 20009 of 19943/s, p50 40.4, p99 79.4, read 80.4 ms, 3.0+0.9 cores, us/event 150, bytes/byte 1.28, ops/s 160, write MB/s 13.5, read
    15x2 (32 s): rate=149806 p50=12.9 p99=18.6 p999=23.0 median-second=18.7 cores=9.0 peers=14.0 lag=1.3 stolen%=0.1 retries=0.0 broker=7.1 journal=1.2 maintenance=0.6
    start (27 s): rate=149944 p50=12.8 p99=18.9 p999=25.7 median-second=19.1 cores=10.4 peers=14.0 lag=1.9 stolen%=0.1 retries=0.0 broker=7.3 journal=2.1 maintenance=0.9

Old:

    15x12 (135 s): rate=150018 p50=12.9 p99=19.3 p999=23.4 median-second=18.6 cores=12.2 peers=14.0 lag=1.3 stolen%=0.1 retries=212 broker=7.6 journal=3.8 maintenance=0.6
    30x12 (141 s): rate=149988 p50=14.7 p99=29.1 p999=43.8 median-second=26.0 cores=20.8 peers=19.3 lag=2.3 stolen%=0.1 retries=436 broker=12.9 journal=6.6 maintenance=0.9
    150 (49 s): idle 1.94 cores; 10500/s p99 31.2 on 27.4; 14941/s p99 55.6 on 28.2; 21122/s p99 201 on 27.6
    fleet (28 s): 59980 of 59985/s, p50 12.6, p99 25.3, read 32.3 ms, 6.9+2.0 cores
    lone (9 s): 189 of 189/s, p50 2.2, p99 3.7, read 4.2 ms, 0.4+0.1 cores
    large (18 s): 242899 of 243856/s, p50 29.6, p99 55.8, read 59.4 ms, 1.7+0.7 cores
    slow (20 s): 20024 of 19986/s, p50 41.7, p99 78.8, read 80.4 ms, 2.9+0.9 cores, us/event 144, bytes/byte 1.27, ops/s 161, write MB/s 13.5, read
    15x2 (33 s): rate=149883 p50=12.9 p99=18.6 p999=22.7 median-second=18.4 cores=9.1 peers=14.0 lag=1.4 stolen%=0.0 retries=0.0 broker=7.1 journal=1.3 maintenance=0.6
    start (25 s): rate=149980 p50=12.9 p99=18.7 p999=21.8 median-second=18.6 cores=12.7 peers=14.0 lag=2.1 stolen%=0.1 retries=0.0 broker=7.1 journal=3.7 maintenance=1.8

New:

    15x12 (134 s): rate=149949 p50=12.9 p99=19.7 p999=23.7 median-second=18.8 cores=10.3 peers=14.0 lag=1.4 stolen%=0.2 retries=193 broker=7.5 journal=2.0 maintenance=0.6
    30x12 (139 s): rate=150041 p50=13.2 p99=22.3 p999=28.4 median-second=20.5 cores=19.4 peers=12.8 lag=1.7 stolen%=0.1 retries=401 broker=13.6 journal=4.4 maintenance=0.9
    150 (67 s): idle 2.23 cores; 10490/s p99 32.3 on 25.8; 14839/s p99 91.1 on 27.3; 21091/s p99 116 on 25.2; 29707/s p99 153 on 26.5; 41150/s p99 262 on 27.2
    fleet (29 s): 60033 of 60053/s, p50 13.0, p99 23.0, read 29.6 ms, 7.4+2.0 cores
    lone (9 s): 197 of 197/s, p50 2.5, p99 4.3, read 4.5 ms, 0.5+0.1 cores
    large (18 s): 243475 of 244291/s, p50 31.0, p99 58.6, read 61.7 ms, 1.9+0.8 cores
    slow (20 s): 20055 of 20059/s, p50 42.5, p99 71.2, read 73.2 ms, 2.9+0.9 cores, us/event 145, bytes/byte 1.28, ops/s 158, write MB/s 13.5, read
    15x2 (33 s): rate=150064 p50=13.1 p99=21.2 p999=26.5 median-second=21.0 cores=10.2 peers=14.0 lag=1.4 stolen%=0.1 retries=0.0 broker=8.0 journal=1.3 maintenance=0.6
    start (24 s): rate=150127 p50=13.1 p99=22.9 p999=34.6 median-second=21.5 cores=11.4 peers=14.0 lag=1.7 stolen%=0.0 retries=0.0 broker=8.1 journal=2.2 maintenance=0.9

## `hawser-bench account`, once, on a host that stole 8 to 30%

| | 6x2 hawser | 6x12 hawser | 15x2 hawser | 15x12 hawser | 30x12 hawser |
| - | - | - | - | - | - |
| events a second; peers | 59984; 5 | 59965; 5 | 149822; 14 | 149846; 14 | 149979; 12.4 |
| linger, two echoes and an fsync: mean; p99 | 5.2; 7.6 | 5.1; 6.3 | 5.2; 13.6 | 5.0; 11.5 | 5.0; 12.2 |
| wait: p50; p99; p99.9 | 10.7; 19.8; 26.6 | 10.8; 14.5; 17.2 | 26.4; 49.4; 61.2 | 22.8; 39.7; 48.6 | 27.6; 50.2; 61.4 |
| middle fifth: linger; held; sent late; in flight | 4.7; 0; 0.43; 5.5 | 4.8; 0; 0.33; 5.7 | 4.1; 0.05; 0.92; 21.3 | 4.2; 0.01; 0.72; 17.8 | 4.2; 0.06; 0.88; 22.5 |
| slowest 1%: linger; held; sent late; in flight | 4.6; 0; 0.77; 17.2 | 4.9; 0; 0.52; 10.1 | 4.2; 1.3; 1.6; 47.4 | 4.4; 0.49; 1.3; 37.2 | 4.4; 1.1; 1.1; 48.3 |
| slowest 1%, % in one second; of one broker; of ten producers | 47.6; 19.0; 11.5 | 34.4; 21.0; 8.0 | 35.5; 10.6; 13.6 | 28.4; 13.8; 13.4 | 13.5; 17.2; 11.3 |
| median second: p99; cores stolen | 16.8; 2.6 | 14.3; 0.59 | 46.8; 8.2 | 38.4; 6.0 | 50.4; 4.4 |
| worst second: p99; cores stolen | 25.1; 6.3 | 16.1; 1.9 | 58.6; 8.6 | 46.1; 6.4 | 54.0; 4.4 |
| generator's lag, p99 | 1.5 | 1.1 | 4.9 | 3.8 | 4.6 |
| probes, mean: host; core; echo; fsync | 0.27; 0.00; 0.25; 0.01 | 0.17; 0.00; 0.14; 0.01 | 0.52; 0.31; 0.52; 0.01 | 0.39; 0.24; 0.41; 0.01 | 0.33; 0.36; 0.38; 0.01 |
| probes, p99: host; core; echo; fsync | 1.3; 0.06; 1.3; 0.04 | 0.57; 0.03; 0.63; 0.04 | 3.0; 4.5; 4.3; 0.04 | 2.1; 3.5; 3.2; 0.04 | 1.9; 4.9; 3.6; 0.03 |
| stages, mean: admission; append; fsync; followers; answer | 0; 0.55; 2.1; 1.9; 0.89 | 0; 0.53; 2.8; 1.8; 0.46 | 0; 2.9; 6.9; 7.8; 2.5 | 0; 2.5; 5.9; 6.4; 2.0 | 0; 3.2; 9.2; 7.7; 1.3 |
| a write until fsynced, mean | 2.5 | 3.8 | 7.0 | 5.9 | 9.2 |
| commit, mean | 4.0 | 4.6 | 14.7 | 12.3 | 16.8 |
| of that: echo; fsync; computing; for a core; the rest | 0.06; 0.01; 1.6; 0.01; 2.3 | 0.04; 0.01; 1.4; 0.01; 3.1 | 0.03; 0.01; 3.9; 1.6; 9.2 | 0.03; 0.01; 3.9; 1.5; 6.8 | 0.03; 0.01; 5.3; 2.8; 8.6 |
| a broker's steps a second; messages to peers | 1615; 6279 | 1837; 7876 | 496; 4528 | 574; 5311 | 364; 2356 |
| cores: brokers; controllers; generator | 7.2; 0.06; 2.4 | 7.0; 0.04; 2.1 | 14.5; 0.10; 4.1 | 15.8; 0.08; 4.1 | 17.2; 0.11; 4.4 |
| stolen, % of the time wanted | 26.7 | 8.2 | 29.8 | 22.8 | 16.5 |
| an event's CPU, us; wake-ups | 121; 0.35 | 118; 0.45 | 97.2; 0.19 | 106; 0.20 | 116; 0.14 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 3.3; 0.03; 7.8 | 3.3; 0.03; 9.5 | 6.4; 2.3; 7.3 | 7.0; 2.5; 7.9 | 12.8; 6.4; 12.1 |
| `hawser` threads: running; waiting for a core; wake-ups a ms | | | | | 0.05; 0.13; 0.47 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 1.0; 0.01; 4.0 | 1.4; 0.00; 6.2 | 1.7; 1.3; 3.6 | 2.7; 1.4; 4.0 | 3.1; 2.5; 5.1 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 0.38; 0.00; 0.27 | 0.31; 0.00; 0.39 | 0.92; 0.29; 0.69 | 0.86; 0.36; 0.94 | 1.1; 0.71; 1.2 |
| `network` threads: running; waiting for a core; wake-ups a ms | 2.5; 0.02; 8.6 | 2.0; 0.01; 10.8 | 5.2; 3.0; 12.3 | 5.1; 3.1; 14.5 | |
| `shards` threads: running; waiting for a core; wake-ups a ms | | | 0.12; 0.60; 4.7 | | |
| `producers` threads: running; waiting for a core; wake-ups a ms | 2.1; 0.03; 20.2 | 1.8; 0.01; 22.8 | 3.5; 2.2; 12.9 | 3.6; 2.3; 15.9 | 3.6; 2.7; 14.6 |
| file system at its fullest, GB: used; free | 3.1; 30.7 | 6.0; 27.8 | 7.7; 26.1 | 14.6; 19.2 | 18.2; 15.6 |
| batches sent again; new epochs | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

## Separate machines: the new build's second turn

|   order | parts checked | acked/s | p50 ms | p99 | p99.9 | longest | untouched p99 | usual p99 | read p99 | stall | own lag | moves | short s | us/event | messages/s | controllers % |
| ------- | ------------- | ------- | ------ | --- | ----- | ------- | ------------- | --------- | -------- | ----- | ------- | ----- | ------- | -------- | ---------- | ------------- |
| warm-up |      15 of 15 |  300455 |   43.0 | 582 |  1057 |    2032 |           582 |       510 |      672 |  1497 |    71.7 |  15.0 |     0.0 |      0.0 |        NaN |           0.0 |
|    calm |      15 of 15 |  299925 |   45.8 | 393 |   700 |    1614 |           393 |       342 |      475 |   770 |    71.2 |  40.0 |     0.0 |      0.0 |        NaN |           0.0 |
| bad-day |      15 of 15 |  300040 |   57.9 | 483 |   958 |    2195 |           487 |       410 |      582 |  1247 |    94.7 |  60.0 |    54.5 |      0.0 |        NaN |           0.0 |


### calm: 30 brokers

Ranked by Produce's mean wait. The last are ['broker-18', 'broker-15', 'broker-17'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 38.01 | 52.36 | 104.8 | 35.7 | 72.72 |  |
| of those over 100 ms, % | 1.53 | 10.32 | 100 | 5.27 | 16.97 |  |
| append to commit, mean ms | 33.41 | 43.27 | 81.72 | 32 | 58.66 |  |
| events led, thousands a second | 10.37 | 12.1 | 13.21 | 10.08 | 9.207 | 0.17 |
| cores stolen by the host | 0.093 | 0.347 | 1.682 | 0.1653 | 0.208 | -0.01 |
| cores of the broker | 1.094 | 1.235 | 1.326 | 1.041 | 1.189 | 0.33 |
| cores of the kernel's threads and others | 1.462 | 1.632 | 1.685 | 1.384 | 1.437 | 0.15 |
| cores idle | 1.288 | 1.775 | 2.094 | 1.363 | 1.122 | -0.28 |
| the processor's time for fixed work, us | 617.4 | 889.4 | 1342 | 622.9 | 735.6 | 0.02 |
| a disk's write until fsynced, mean ms | 16.3 | 26.66 | 35.59 | 17.13 | 25.47 | 0.47 |
| a bare echo, median ms | 4.4 | 13.6 | 17.7 | 5.452 | 7.167 | 0.09 |
| a bare echo, p99 ms | 15.5 | 186.3 | 187.8 | 35.24 | 81.8 |  |
| requests held by admission, a second | 0 | 0 | 0 | 0 | 0 |  |
| steps a second | 539.7 | 733.6 | 769.6 | 554.2 | 301.9 |  |
| messages to peers, a second | 5681 | 6054 | 6317 | 5275 | 3921 |  |
| sent, MB/s | 38.65 | 46.01 | 50.98 | 37.91 | 34.35 |  |
| written, MB/s | 56.83 | 58.96 | 63.3 | 55.78 | 49.83 |  |
| device busy, % | 43.66 | 49.54 | 65.35 | 43.32 | 46.93 |  |
| `broker` threads: cores running | 0.368 | 0.454 | 0.48 | 0.3867 | 0.3347 |  |
| `broker` threads: cores waiting for a core | 0.296 | 0.379 | 0.404 | 0.2832 | 0.3683 |  |
| `journal` threads: cores running | 0.385 | 0.444 | 0.47 | 0.3745 | 0.4033 |  |
| `journal` threads: cores waiting for a core | 2.415 | 3.065 | 3.302 | 2.342 | 2.862 |  |
| `maintenance` threads: cores running | 0.028 | 0.037 | 0.112 | 0.02967 | 0.04933 |  |
| `maintenance` threads: cores waiting for a core | 0.05 | 0.104 | 0.428 | 0.06119 | 0.1757 |  |
| `network` threads: cores running | 0.25 | 0.381 | 0.424 | 0.2271 | 0.3683 |  |
| `network` threads: cores waiting for a core | 0.304 | 0.496 | 0.575 | 0.2476 | 0.4857 |  |

### bad-day: 29 brokers

Ranked by Produce's mean wait. The last are ['broker-4', 'broker-20', 'broker-17'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 50.46 | 72.65 | 134.3 | 49.1 | 104.3 |  |
| of those over 100 ms, % | 4.763 | 24.63 | 43.57 | 5.092 | 35.43 |  |
| append to commit, mean ms | 43.15 | 61.92 | 99.38 | 43.77 | 83.58 |  |
| events led, thousands a second | 10.74 | 12.6 | 13.27 | 10.67 | 6.389 | -0.6 |
| cores stolen by the host | 0.086 | 0.651 | 1.571 | 0.1679 | 0.6197 | 0.47 |
| cores of the broker | 1.195 | 1.321 | 1.415 | 1.174 | 1.079 | -0.02 |
| cores of the kernel's threads and others | 1.424 | 1.583 | 1.61 | 1.377 | 1.236 | -0.17 |
| cores idle | 1.213 | 1.672 | 1.762 | 1.235 | 1.041 | -0.42 |
| the processor's time for fixed work, us | 640.9 | 925.7 | 1540 | 630.9 | 1126 | 0.77 |
| a disk's write until fsynced, mean ms | 17.53 | 30.85 | 41.47 | 18.03 | 33.51 | 0.92 |
| a bare echo, median ms | 5.2 | 13.8 | 18.9 | 6.077 | 9.7 | 0.51 |
| a bare echo, p99 ms | 20.2 | 174.2 | 194.4 | 36.36 | 136.9 |  |
| requests held by admission, a second | 0 | 0 | 3.499 | 0 | 1.166 |  |
| steps a second | 429.2 | 658.7 | 798.2 | 482.7 | 267.5 |  |
| messages to peers, a second | 5538 | 6051 | 6344 | 5379 | 2212 |  |
| sent, MB/s | 40.49 | 49.04 | 51.23 | 41.24 | 24.28 |  |
| written, MB/s | 56.51 | 60.07 | 63.66 | 57.18 | 42.63 |  |
| device busy, % | 41.62 | 51.7 | 62.43 | 41.11 | 53.48 |  |
| `broker` threads: cores running | 0.357 | 0.432 | 0.448 | 0.3718 | 0.2733 |  |
| `broker` threads: cores waiting for a core | 0.341 | 0.403 | 0.456 | 0.3293 | 0.3577 |  |
| `bulk-haste` threads: cores running | 0.011 | 0.031 | 0.046 | 0.01123 | 0.03267 |  |
| `bulk-haste` threads: cores waiting for a core | 0.024 | 0.085 | 0.15 | 0.02608 | 0.1013 |  |
| `journal` threads: cores running | 0.465 | 0.503 | 0.522 | 0.4527 | 0.389 |  |
| `journal` threads: cores waiting for a core | 3.056 | 3.704 | 3.855 | 2.958 | 2.434 |  |
| `maintenance` threads: cores running | 0.038 | 0.057 | 0.146 | 0.03865 | 0.105 |  |
| `maintenance` threads: cores waiting for a core | 0.078 | 0.178 | 0.818 | 0.08138 | 0.515 |  |
| `metadata` threads: cores running | 0.009 | 0.011 | 0.041 | 0.009 | 0.02133 |  |
| `metadata` threads: cores waiting for a core | 0.039 | 0.072 | 0.153 | 0.03492 | 0.1077 |  |
| `network` threads: cores running | 0.305 | 0.373 | 0.445 | 0.2668 | 0.2093 |  |
| `network` threads: cores waiting for a core | 0.376 | 0.476 | 0.89 | 0.3375 | 0.3387 |  |
| `reads` threads: cores running | 0.012 | 0.023 | 0.037 | 0.01208 | 0.01333 |  |
| `reads` threads: cores waiting for a core | 0.009 | 0.058 | 0.085 | 0.01846 | 0.03033 |  |

## Separate machines: the old build's second turn

|   order | parts checked | acked/s | p50 ms |  p99 | p99.9 | longest | untouched p99 | usual p99 | read p99 | stall | own lag | moves | short s | us/event | messages/s | controllers % |
| ------- | ------------- | ------- | ------ | ---- | ----- | ------- | ------------- | --------- | -------- | ----- | ------- | ----- | ------- | -------- | ---------- | ------------- |
| warm-up |      15 of 15 |  301387 |   49.4 | 1065 |  1622 |    2703 |          1065 |       967 |     1229 |  1428 |     117 |  15.0 |     0.0 |      0.0 |        NaN |           0.0 |
|    calm |      15 of 15 |  300049 |   51.5 |  754 |  1196 |    2245 |           754 |       651 |      844 |  1371 |    71.2 |  39.0 |     0.0 |      0.0 |        NaN |           0.0 |
| bad-day |      15 of 15 |  300164 |   59.9 |  432 |   831 |    2212 |           444 |       385 |      498 |  1332 |    71.2 |  60.0 |    60.0 |      0.0 |        NaN |           0.0 |


### calm: 30 brokers

Ranked by Produce's mean wait. The last are ['broker-15', 'broker-17', 'broker-20'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 47.55 | 74.26 | 311 | 47.7 | 173.1 |  |
| of those over 100 ms, % | 4.962 | 12.85 | 74.74 | 4.736 | 42.47 |  |
| append to commit, mean ms | 43.95 | 66.98 | 239.4 | 43.29 | 138.3 |  |
| events led, thousands a second | 9.957 | 11.8 | 13.72 | 10.21 | 8.094 | -0.63 |
| cores stolen by the host | 0.127 | 0.615 | 1.162 | 0.1907 | 0.3377 | 0.35 |
| cores of the broker | 1.107 | 1.337 | 1.434 | 1.084 | 1.28 | 0.45 |
| cores of the kernel's threads and others | 1.344 | 1.626 | 1.673 | 1.337 | 1.365 | 0.1 |
| cores idle | 1.364 | 1.766 | 1.978 | 1.343 | 0.9613 | -0.55 |
| the processor's time for fixed work, us | 620 | 889.1 | 1693 | 633.5 | 1250 | 0.88 |
| a disk's write until fsynced, mean ms | 16.39 | 23.56 | 39.82 | 16.88 | 30.1 | 0.91 |
| a bare echo, median ms | 4.4 | 10.7 | 29.3 | 5.63 | 11.3 | 0.59 |
| a bare echo, p99 ms | 28.8 | 220.9 | 304.5 | 39.06 | 177.3 |  |
| requests held by admission, a second | 0 | 0 | 36.13 | 0 | 19.5 |  |
| steps a second | 547.4 | 737.5 | 788.9 | 574.4 | 403.3 |  |
| messages to peers, a second | 4928 | 5396 | 5447 | 4842 | 3059 |  |
| sent, MB/s | 37.06 | 41.73 | 50.35 | 37.8 | 30.09 |  |
| written, MB/s | 55.1 | 58.59 | 62.59 | 55.97 | 49.18 |  |
| device busy, % | 50.57 | 61.56 | 69.6 | 48.98 | 54.5 |  |
| `broker` threads: cores running | 0.378 | 0.479 | 0.517 | 0.3868 | 0.2847 |  |
| `broker` threads: cores waiting for a core | 0.309 | 0.424 | 0.573 | 0.2903 | 0.4367 |  |
| `journal` threads: cores running | 0.401 | 0.464 | 0.629 | 0.3825 | 0.4817 |  |
| `journal` threads: cores waiting for a core | 2.739 | 3.454 | 4.84 | 2.471 | 3.591 |  |
| `maintenance` threads: cores running | 0.031 | 0.042 | 0.118 | 0.02989 | 0.07667 |  |
| `maintenance` threads: cores waiting for a core | 0.065 | 0.159 | 0.574 | 0.06281 | 0.3877 |  |
| `network` threads: cores running | 0.301 | 0.454 | 0.468 | 0.2584 | 0.3957 |  |
| `network` threads: cores waiting for a core | 0.389 | 0.925 | 1.053 | 0.3561 | 0.872 |  |

### bad-day: 29 brokers

Ranked by Produce's mean wait. The last are ['broker-4', 'broker-17', 'broker-20'].

|  | median | 90% | highest | mean of the first 90% | of the last | correlation |
| --- | --- | --- | --- | --- | --- | --- |
| Produce in the broker, mean ms | 54.95 | 73.29 | 427.3 | 51.05 | 208.9 |  |
| of those over 100 ms, % | 7.012 | 17.89 | 80.72 | 5.809 | 46.74 |  |
| append to commit, mean ms | 49.47 | 61.2 | 296.4 | 45.33 | 150.2 |  |
| events led, thousands a second | 10.56 | 12.5 | 13.58 | 10.61 | 6.924 | -0.83 |
| cores stolen by the host | 0.17 | 0.652 | 1.087 | 0.2024 | 0.4673 | 0.4 |
| cores of the broker | 1.156 | 1.416 | 1.425 | 1.164 | 1.148 | -0.23 |
| cores of the kernel's threads and others | 1.369 | 1.592 | 1.616 | 1.341 | 1.31 | -0.29 |
| cores idle | 1.233 | 1.679 | 1.96 | 1.248 | 1.055 | 0.01 |
| the processor's time for fixed work, us | 597.1 | 977.6 | 1608 | 611.4 | 1350 | 0.76 |
| a disk's write until fsynced, mean ms | 17.96 | 26.83 | 46.25 | 18.06 | 36.75 | 0.87 |
| a bare echo, median ms | 6.3 | 11.7 | 16.6 | 6.108 | 9.333 | 0.42 |
| a bare echo, p99 ms | 24.1 | 185.5 | 220.8 | 37.74 | 138 |  |
| requests held by admission, a second | 0 | 0 | 3.3 | 0 | 1.1 |  |
| steps a second | 468.3 | 701.8 | 754.7 | 502.6 | 257.3 |  |
| messages to peers, a second | 5262 | 5963 | 6103 | 5230 | 2628 |  |
| sent, MB/s | 40.5 | 46.8 | 47.38 | 39.93 | 24.28 |  |
| written, MB/s | 56.26 | 58.06 | 61.94 | 55.96 | 46.12 |  |
| device busy, % | 47.13 | 59.54 | 62.75 | 46.03 | 51.94 |  |
| `broker` threads: cores running | 0.349 | 0.432 | 0.505 | 0.3629 | 0.273 |  |
| `broker` threads: cores waiting for a core | 0.319 | 0.49 | 0.507 | 0.3325 | 0.4047 |  |
| `bulk-haste` threads: cores running | 0.009 | 0.016 | 0.064 | 0.008231 | 0.03367 |  |
| `bulk-haste` threads: cores waiting for a core | 0.024 | 0.067 | 0.273 | 0.025 | 0.142 |  |
| `journal` threads: cores running | 0.418 | 0.512 | 0.516 | 0.4163 | 0.3807 |  |
| `journal` threads: cores waiting for a core | 2.792 | 3.83 | 3.949 | 2.838 | 2.877 |  |
| `maintenance` threads: cores running | 0.035 | 0.054 | 0.186 | 0.03331 | 0.1187 |  |
| `maintenance` threads: cores waiting for a core | 0.092 | 0.213 | 1.347 | 0.07638 | 0.756 |  |
| `network` threads: cores running | 0.349 | 0.466 | 0.482 | 0.3143 | 0.297 |  |
| `network` threads: cores waiting for a core | 0.412 | 0.974 | 1.026 | 0.5292 | 0.6917 |  |
