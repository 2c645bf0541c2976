# Tidewater's shape
