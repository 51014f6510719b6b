'the standby has commits that the primary has lost'
