# Admission by what can be served

Date: 2027-01-10. Status: current. It changes [the one admission queue](admission.md).
