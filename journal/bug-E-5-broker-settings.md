# E-5: the brokers of the fault tests had become easier
