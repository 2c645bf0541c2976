# Balancing by traffic

Date: 2027-01-10. Status: current.
