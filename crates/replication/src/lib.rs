//! One copy of one partition.
