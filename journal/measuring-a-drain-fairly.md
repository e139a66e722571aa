# Measuring a drain fairly
