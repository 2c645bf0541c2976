# One budget for each device, and one for the cores

2027-01-10. Current. It replaces the governor of [device-schedule.md](device-schedule.md), [usual-delay.md](usual-delay.md) and [what-limits-a-copy.md](what-limits-a-copy.md).
