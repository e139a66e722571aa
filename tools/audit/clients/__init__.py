"""The clients. They record all that they send and get back, and judge none of it."""
