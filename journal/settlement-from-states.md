# Settling from each order's state
