# The tables of `hawser-bench account`, at `a4ebb887`

Times are in ms. [The entry](../tidewaters-shape-before.md) has the method.

## 6x2, journal files of 4 MiB

| | 6x2 hawser |
| - | - |
| events a second; peers | 60070; 5 |
| linger, two echoes and an fsync: mean; p99 | 5.1; 5.8 |
| wait: p50; p99; p99.9 | 8.3; 13.6; 44.5 |
| middle fifth: linger; held; sent late; in flight | 4.8; 0; 0.40; 3.0 |
| slowest 1%: linger; held; sent late; in flight | 4.4; 0.20; 0.44; 19.3 |
| slowest 1%, % in one second; of one broker; of ten producers | 56.4; 25.0; 13.7 |
| median second: p99; cores stolen | 11.6; 0.36 |
| worst second: p99; cores stolen | 46.3; 0.16 |
| generator's lag, p99 | 1.1 |
| probes, mean: host; core; echo; fsync | 0.15; 0.00; 0.12; 0.01 |
| probes, p99: host; core; echo; fsync | 0.33; 0.01; 0.40; 0.03 |
| stages, mean: admission; append; fsync; followers; answer | 0; 0.24; 1.6; 1.1; 0.25 |
| a write until fsynced, mean | 2.1 |
| commit, mean | 2.7 |
| of that: echo; fsync; computing; for a core; timetable and host | 0.05; 0.01; 1.4; 0.01; 1.2 |
| a broker's steps a second; messages to peers | 1902; 6969 |
| cores: brokers; controllers; generator | 4.8; 0.04; 1.7 |
| stolen, % of the time wanted | 4.8 |
| an event's CPU, us; wake-ups | 80.1; 0.26 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 3.7; 0.03; 9.1 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 0.81; 0.00; 6.0 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 0.25; 0.00; 0.46 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 1.5; 0.00; 21.6 |
| file system at its fullest, GB: used; free | 3.2; 30.6 |
| batches sent again; new epochs | 0; 0 |

## 6x12, journal files of 4 MiB

| | 6x12 hawser |
| - | - |
| events a second; peers | 60020; 5 |
| linger, two echoes and an fsync: mean; p99 | 5.1; 5.5 |
| wait: p50; p99; p99.9 | 9.7; 29.8; 49.9 |
| middle fifth: linger; held; sent late; in flight | 4.8; 0.00; 0.32; 4.6 |
| slowest 1%: linger; held; sent late; in flight | 4.1; 0.64; 0.69; 34.0 |
| slowest 1%, % in one second; of one broker; of ten producers | 80.5; 23.0; 15.8 |
| median second: p99; cores stolen | 12.6; 0.17 |
| worst second: p99; cores stolen | 51.7; 0.19 |
| generator's lag, p99 | 1.0 |
| probes, mean: host; core; echo; fsync | 0.14; 0.00; 0.11; 0.01 |
| probes, p99: host; core; echo; fsync | 0.28; 0.02; 0.25; 0.02 |
| stages, mean: admission; append; fsync; followers; answer | 0; 0.24; 2.6; 1.6; 0.22 |
| a write until fsynced, mean | 3.6 |
| commit, mean | 4.2 |
| of that: echo; fsync; computing; for a core; timetable and host | 0.04; 0.01; 1.4; 0.01; 2.7 |
| a broker's steps a second; messages to peers | 1937; 8140 |
| cores: brokers; controllers; generator | 5.7; 0.03; 1.7 |
| stolen, % of the time wanted | 1.7 |
| an event's CPU, us; wake-ups | 96.5; 0.48 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 3.8; 0.02; 9.7 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 1.6; 0.03; 18.1 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 0.24; 0.00; 0.45 |
| `network` threads: running; waiting for a core; wake-ups a ms | 0.05; 0.00; 0.33 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 1.5; 0.01; 24.1 |
| file system at its fullest, GB: used; free | 6.0; 27.8 |
| batches sent again; new epochs | 0; 0 |

## 15x2, journal files of 4 MiB

| | 15x2 hawser |
| - | - |
| events a second; peers | 149992; 14 |
| linger, two echoes and an fsync: mean; p99 | 4.9; 5.6 |
| wait: p50; p99; p99.9 | 12.9; 23.4; 31.9 |
| middle fifth: linger; held; sent late; in flight | 4.7; 0.00; 0.33; 7.9 |
| slowest 1%: linger; held; sent late; in flight | 4.5; 0; 0.46; 22.2 |
| slowest 1%, % in one second; of one broker; of ten producers | 36.9; 11.5; 10.7 |
| median second: p99; cores stolen | 19.6; 0.04 |
| worst second: p99; cores stolen | 29.7; 0.06 |
| generator's lag, p99 | 1.2 |
| probes, mean: host; core; echo; fsync | 0.14; 0.00; 0.10; 0.01 |
| probes, p99: host; core; echo; fsync | 0.28; 0.06; 0.29; 0.03 |
| stages, mean: admission; append; fsync; followers; answer | 0; 1.8; 4.0; 1.6; 0.44 |
| a write until fsynced, mean | 4.1 |
| commit, mean | 5.6 |
| of that: echo; fsync; computing; for a core; timetable and host | 0.02; 0.01; 3.4; 0.02; 2.2 |
| a broker's steps a second; messages to peers | 620; 6820 |
| cores: brokers; controllers; generator | 9.4; 0.06; 2.8 |
| stolen, % of the time wanted | 0.78 |
| an event's CPU, us; wake-ups | 63.4; 0.14 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 7.4; 0.01; 11.9 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 1.4; 0.11; 7.6 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 0.55; 0.01; 0.80 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 2.4; 0.06; 25.1 |
| file system at its fullest, GB: used; free | 7.7; 26.0 |
| batches sent again; new epochs | 0; 0 |

## 15x12, journal files of 4 MiB

| | 15x12 hawser |
| - | - |
| events a second; peers | 149861; 14 |
| linger, two echoes and an fsync: mean; p99 | 4.9; 6.4 |
| wait: p50; p99; p99.9 | 12.8; 18.2; 22.8 |
| middle fifth: linger; held; sent late; in flight | 4.7; 0; 0.34; 7.8 |
| slowest 1%: linger; held; sent late; in flight | 4.8; 0; 0.65; 14.4 |
| slowest 1%, % in one second; of one broker; of ten producers | 17.0; 11.5; 6.8 |
| median second: p99; cores stolen | 17.9; 0.26 |
| worst second: p99; cores stolen | 19.6; 0.52 |
| generator's lag, p99 | 1.2 |
| probes, mean: host; core; echo; fsync | 0.15; 0.02; 0.13; 0.01 |
| probes, p99: host; core; echo; fsync | 0.42; 0.52; 0.69; 0.03 |
| stages, mean: admission; append; fsync; followers; answer | 0; 1.8; 4.0; 1.3; 0.45 |
| a write until fsynced, mean | 3.9 |
| commit, mean | 5.3 |
| of that: echo; fsync; computing; for a core; timetable and host | 0.03; 0.01; 3.5; 0.39; 1.4 |
| a broker's steps a second; messages to peers | 597; 6883 |
| cores: brokers; controllers; generator | 11.7; 0.05; 2.8 |
| stolen, % of the time wanted | 2.1 |
| an event's CPU, us; wake-ups | 78.3; 0.39 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 7.6; 0.33; 11.3 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 3.5; 11.0; 45.5 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 0.58; 0.05; 1.2 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 2.5; 0.25; 24.8 |
| file system at its fullest, GB: used; free | 14.9; 18.9 |
| batches sent again; new epochs | 0; 0 |

## 30x12, journal files of 4 MiB

| | 30x12 hawser |
| - | - |
| events a second; peers | 150013; 12.4 |
| linger, two echoes and an fsync: mean; p99 | 5.0; 8.3 |
| wait: p50; p99; p99.9 | 13.9; 24.7; 33.0 |
| middle fifth: linger; held; sent late; in flight | 4.6; 0.00; 0.43; 8.8 |
| slowest 1%: linger; held; sent late; in flight | 4.6; 0.00; 1.2; 22.2 |
| slowest 1%, % in one second; of one broker; of ten producers | 26.1; 8.9; 8.9 |
| median second: p99; cores stolen | 24.3; 0.45 |
| worst second: p99; cores stolen | 28.8; 0.81 |
| generator's lag, p99 | 2.9 |
| probes, mean: host; core; echo; fsync | 0.15; 0.15; 0.17; 0.01 |
| probes, p99: host; core; echo; fsync | 0.61; 2.0; 1.7; 0.04 |
| stages, mean: admission; append; fsync; followers; answer | 0; 1.4; 4.0; 2.8; 0.45 |
| a write until fsynced, mean | 4.0 |
| commit, mean | 6.8 |
| of that: echo; fsync; computing; for a core; timetable and host | 0.02; 0.01; 2.0; 1.6; 3.1 |
| a broker's steps a second; messages to peers | 819; 4583 |
| cores: brokers; controllers; generator | 20.5; 0.08; 3.6 |
| stolen, % of the time wanted | 1.8 |
| an event's CPU, us; wake-ups | 137; 0.87 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 12.1; 7.2; 28.9 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 6.2; 38.1; 96.7 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 2.1; 1.1; 2.6 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 3.0; 3.1; 27.9 |
| file system at its fullest, GB: used; free | 20.3; 13.5 |
| batches sent again; new epochs | 0; 0 |

## 15x12, journal files of 64 MiB

| | 15x12 hawser |
| - | - |
| events a second; peers | 148860; 14 |
| linger, two echoes and an fsync: mean; p99 | 4.8; 10.5 |
| wait: p50; p99; p99.9 | 24.6; 115; 172 |
| middle fifth: linger; held; sent late; in flight | 4.3; 0.02; 0.78; 19.5 |
| slowest 1%: linger; held; sent late; in flight | 2.8; 15.6; 3.3; 118 |
| slowest 1%, % in one second; of one broker; of ten producers | 99.2; 19.0; 23.3 |
| median second: p99; cores stolen | 46.6; 2.0 |
| worst second: p99; cores stolen | 168; 0.61 |
| generator's lag, p99 | 8.6 |
| probes, mean: host; core; echo; fsync | 0.23; 0.30; 0.27; 0.01 |
| probes, p99: host; core; echo; fsync | 1.4; 3.9; 2.8; 0.03 |
| stages, mean: admission; append; fsync; followers; answer | 0; 2.4; 5.0; 11.4; 2.9 |
| a write until fsynced, mean | 5.0 |
| commit, mean | 16.4 |
| of that: echo; fsync; computing; for a core; timetable and host | 0.02; 0.01; 2.9; 2.6; 10.9 |
| a broker's steps a second; messages to peers | 552; 5781 |
| cores: brokers; controllers; generator | 20.7; 0.07; 3.9 |
| stolen, % of the time wanted | 8.0 |
| an event's CPU, us; wake-ups | 141; 0.56 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 5.9; 4.3; 11.2 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 4.5; 24.6; 48.9 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 4.4; 4.5; 4.5 |
| `network` threads: running; waiting for a core; wake-ups a ms | 5.9; 5.3; 15.3 |
| `shards` threads: running; waiting for a core; wake-ups a ms | 0.05; 2.8; 2.4 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 3.4; 4.1; 16.6 |
| file system at its fullest, GB: used; free | 39.9; 15.9 |
| batches sent again; new epochs | 0; 0 |

## The stub, on a disturbed host

| | 6x2 stub | 6x12 stub | 15x2 stub | 15x12 stub | 30x12 stub |
| - | - | - | - | - | - |
| events a second; peers | 59944; 5 | 59886; 5 | 150095; 14 | 150044; 14 | 150082; 14 |
| linger, two echoes and an fsync: mean; p99 | 5.2; 5.5 | 5.2; 6.0 | 5.2; 6.5 | 5.2; 6.7 | 5.1; 9.9 |
| wait: p50; p99; p99.9 | 5.5; 6.8; 7.8 | 5.5; 8.6; 11.4 | 5.5; 9.5; 11.8 | 5.6; 9.9; 12.9 | 7.8; 25.3; 45.6 |
| middle fifth: linger; held; sent late; in flight | 5.0; 0; 0.19; 0.30 | 5.0; 0; 0.23; 0.36 | 4.9; 0; 0.17; 0.44 | 4.9; 0; 0.18; 0.51 | 4.6; 0.00; 0.62; 2.6 |
| slowest 1%: linger; held; sent late; in flight | 5.0; 0; 0.76; 1.5 | 4.9; 0; 0.67; 4.2 | 4.9; 0; 0.57; 4.9 | 4.8; 0; 0.55; 5.7 | 4.3; 0.06; 6.6; 22.8 |
| slowest 1%, % in one second; of one broker; of ten producers | 20.9; 20.5; 6.8 | 80.2; 18.4; 7.2 | 30.3; 10.4; 6.1 | 39.5; 11.7; 7.0 | 82.3; 6.8; 10.3 |
| median second: p99; cores stolen | 6.8; 0.25 | 7.8; 0.88 | 9.3; 1.7 | 9.7; 2.5 | 19.8; 6.5 |
| worst second: p99; cores stolen | 7.0; 0.30 | 11.1; 1.7 | 10.5; 3.0 | 11.8; 3.3 | 43.8; 6.9 |
| generator's lag, p99 | 1.1 | 1.1 | 1.1 | 1.1 | 5.0 |
| probes, mean: host; core; echo; fsync | 0.14; 0.00; 0.10; 0.01 | 0.16; 0.00; 0.13; 0.01 | 0.18; 0.00; 0.15; 0.01 | 0.19; 0.00; 0.15; 0.01 | 0.34; 0.18; 0.24; 0.01 |
| probes, p99: host; core; echo; fsync | 0.25; 0; 0.24; 0.03 | 0.42; 0; 0.49; 0.03 | 0.80; 0.06; 0.76; 0.03 | 0.95; 0.05; 0.86; 0.02 | 1.9; 3.2; 2.4; 0.02 |
| cores: brokers; controllers; generator | 3.8; 0; 1.9 | 3.8; 0; 2.1 | 10.1; 0; 4.4 | 10.3; 0; 4.4 | 14.3; 0; 5.4 |
| stolen, % of the time wanted | 3.0 | 11.0 | 12.6 | 14.7 | 24.5 |
| an event's CPU, us; wake-ups | 62.5; 0.53 | 63.8; 0.46 | 67.5; 0.41 | 68.6; 0.37 | 95.1; 0.38 |
| `hawser-bench` threads: running; waiting for a core; wake-ups a ms | 3.8; 0.03; 31.5 | 3.8; 0.03; 27.6 | 10.1; 0.08; 62.0 | 10.3; 0.07; 55.1 | 14.3; 6.6; 56.8 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 1.7; 0.01; 29.2 | 1.8; 0.01; 27.8 | 3.9; 0.03; 41.3 | 3.9; 0.03; 39.8 | 4.6; 2.2; 20.8 |
| file system at its fullest, GB: used; free | 0.05; 55.8 | 0.30; 55.5 | 0.13; 55.7 | 0.76; 55.1 | 1.5; 54.3 |
| batches sent again; new epochs | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

## The same, with a batching interval of 0.5 ms

| | 15x12 stub | 30x12 stub |
| - | - | - |
| events a second; peers | 150053; 14 | 150062; 14 |
| linger, two echoes and an fsync: mean; p99 | 5.3; 7.3 | 5.4; 11.1 |
| wait: p50; p99; p99.9 | 7.1; 13.4; 18.8 | 8.9; 22.3; 34.6 |
| middle fifth: linger; held; sent late; in flight | 4.9; 0; 0.21; 2.0 | 4.6; 0.00; 0.53; 3.7 |
| slowest 1%: linger; held; sent late; in flight | 4.7; 0; 0.54; 10.5 | 4.6; 0.02; 1.9; 20.8 |
| slowest 1%, % in one second; of one broker; of ten producers | 53.9; 12.8; 9.8 | 35.7; 6.9; 9.1 |
| median second: p99; cores stolen | 12.7; 5.0 | 19.5; 8.1 |
| worst second: p99; cores stolen | 17.5; 4.2 | 30.8; 8.2 |
| generator's lag, p99 | 1.2 | 3.8 |
| probes, mean: host; core; echo; fsync | 0.24; 0.00; 0.21; 0.01 | 0.47; 0.17; 0.37; 0.01 |
| probes, p99: host; core; echo; fsync | 1.2; 0.07; 1.1; 0.03 | 2.8; 3.4; 3.0; 0.04 |
| cores: brokers; controllers; generator | 9.2; 0; 4.4 | 13.0; 0; 4.9 |
| stolen, % of the time wanted | 19.7 | 30.4 |
| an event's CPU, us; wake-ups | 61.2; 0.12 | 86.3; 0.17 |
| `hawser-bench` threads: running; waiting for a core; wake-ups a ms | 9.2; 0.06; 17.6 | 13.0; 3.9; 25.4 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 3.8; 0.04; 35.0 | 4.0; 1.4; 20.3 |
| file system at its fullest, GB: used; free | 0.76; 55.1 | 1.5; 54.3 |
| batches sent again; new epochs | 0; 0 | 0; 0 |

## The stub again

| | 6x2 stub | 6x12 stub | 15x2 stub | 15x12 stub | 30x12 stub |
| - | - | - | - | - | - |
| events a second; peers | 60067; 5 | 59933; 5 | 150043; 14 | 150222; 14 | 150019; 14 |
| linger, two echoes and an fsync: mean; p99 | 5.3; 6.8 | 5.3; 6.9 | 5.1; 9.6 | 5.2; 7.3 | 5.2; 6.8 |
| wait: p50; p99; p99.9 | 5.8; 10.2; 13.9 | 5.8; 12.5; 19.5 | 9.6; 31.1; 43.0 | 6.1; 15.5; 21.5 | 5.8; 14.1; 21.0 |
| middle fifth: linger; held; sent late; in flight | 4.9; 0; 0.30; 0.58 | 4.9; 0; 0.30; 0.55 | 4.4; 0.00; 0.61; 4.6 | 4.8; 0; 0.29; 1.1 | 4.9; 0; 0.21; 0.61 |
| slowest 1%: linger; held; sent late; in flight | 4.8; 0; 0.75; 6.2 | 4.6; 0; 0.83; 9.9 | 4.4; 0.10; 1.5; 30.3 | 4.6; 0; 0.97; 12.4 | 4.7; 0; 1.9; 10.6 |
| slowest 1%, % in one second; of one broker; of ten producers | 60.5; 21.8; 8.6 | 84.6; 19.9; 12.6 | 61.9; 12.6; 11.0 | 32.9; 11.2; 10.4 | 67.8; 6.1; 8.4 |
| median second: p99; cores stolen | 9.1; 1.8 | 8.6; 1.3 | 22.7; 7.9 | 10.6; 3.0 | 10.6; 1.7 |
| worst second: p99; cores stolen | 14.1; 3.1 | 20.1; 4.4 | 42.8; 10.1 | 18.9; 6.6 | 20.7; 6.1 |
| generator's lag, p99 | 1.2 | 1.3 | 3.2 | 1.6 | 2.2 |
| probes, mean: host; core; echo; fsync | 0.19; 0.00; 0.19; 0.01 | 0.19; 0.00; 0.17; 0.01 | 0.40; 0.01; 0.36; 0.01 | 0.24; 0.00; 0.21; 0.01 | 0.22; 0.05; 0.13; 0.01 |
| probes, p99: host; core; echo; fsync | 0.71; 0.00; 0.89; 0.03 | 0.79; 0.01; 0.91; 0.05 | 2.5; 0.19; 2.3; 0.03 | 1.2; 0.08; 1.1; 0.03 | 0.94; 1.3; 0.91; 0.01 |
| cores: brokers; controllers; generator | 4.0; 0; 2.4 | 4.0; 0; 2.4 | 10.6; 0; 4.9 | 10.7; 0; 4.7 | 14.5; 0; 5.2 |
| stolen, % of the time wanted | 21.4 | 20.7 | 33.5 | 21.4 | 12.4 |
| an event's CPU, us; wake-ups | 67.1; 0.32 | 66.7; 0.34 | 70.7; 0.09 | 71.0; 0.25 | 96.5; 0.76 |
| `hawser-bench` threads: running; waiting for a core; wake-ups a ms | 4.0; 0.04; 19.2 | 4.0; 0.03; 20.3 | 10.6; 0.10; 13.1 | 10.7; 0.08; 36.9 | 14.5; 4.3; 113 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 2.1; 0.01; 24.9 | 2.1; 0.01; 25.4 | 4.3; 0.07; 19.1 | 4.1; 0.04; 32.2 | 4.4; 1.2; 38.0 |
| file system at its fullest, GB: used; free | 0.05; 51.5 | 0.30; 51.2 | 0.13; 51.4 | 0.76; 50.8 | 1.5; 50.0 |
| batches sent again; new epochs | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

## 30x12 for two minutes, journal files of 4 MiB

| | 30x12 hawser |
| - | - |
| events a second; peers | 149985; 19.2 |
| linger, two echoes and an fsync: mean; p99 | 4.2; 9.8 |
| wait: p50; p99; p99.9 | 41.5; 107; 154 |
| middle fifth: linger; held; sent late; in flight | 3.9; 0.28; 4.3; 32.9 |
| slowest 1%: linger; held; sent late; in flight | 3.6; 4.3; 20.0; 98.1 |
| slowest 1%, % in one second; of one broker; of ten producers | 11.0; 5.8; 10.3 |
| median second: p99; cores stolen | 92.2; 1.7 |
| worst second: p99; cores stolen | 185; 1.4 |
| generator's lag, p99 | 22.9 |
| probes, mean: host; core; echo; fsync | 0.21; 0.41; 0.16; 0.01 |
| probes, p99: host; core; echo; fsync | 1.7; 4.2; 2.4; 0.03 |
| stages, mean: admission; append; fsync; followers; answer | 0; 3.1; 6.5; 16.3; 4.1 |
| a write until fsynced, mean | 5.7 |
| commit, mean | 22.8 |
| of that: echo; fsync; computing; for a core; timetable and host | 0.02; 0.01; 3.1; 5.9; 13.8 |
| a broker's steps a second; messages to peers | 389; 3561 |
| cores: brokers; controllers; generator | 23.2; 0.17; 3.9 |
| stolen, % of the time wanted | 7.9 |
| an event's CPU, us; wake-ups | 156; 1.1 |
| `broker` threads: running; waiting for a core; wake-ups a ms | 8.9; 15.7; 23.5 |
| `hawser` threads: running; waiting for a core; wake-ups a ms | 0.11; 0.64; 1.2 |
| `journal` threads: running; waiting for a core; wake-ups a ms | 6.9; 47.2; 94.9 |
| `maintenance` threads: running; waiting for a core; wake-ups a ms | 1.3; 2.8; 2.9 |
| `metadata` threads: running; waiting for a core; wake-ups a ms | 0.06; 0.38; 0.65 |
| `network` threads: running; waiting for a core; wake-ups a ms | 5.8; 15.2; 29.6 |
| `shards` threads: running; waiting for a core; wake-ups a ms | 0.07; 4.1; 5.5 |
| `producers` threads: running; waiting for a core; wake-ups a ms | 3.2; 7.2; 8.8 |
| file system at its fullest, GB: used; free | 36.3; 15.3 |
| batches sent again; new epochs | 846; 556 |
