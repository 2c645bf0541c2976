# Storage: the journal is the home of the data

Date: 2027-01-05. Status: current.

The measurements are being taken.
