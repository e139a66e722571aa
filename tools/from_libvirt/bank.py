"""Clients that move money between accounts in PostgreSQL, and check every answer. None of them ever reconnects."""

import random
import threading
import time

import psycopg2

ACCOUNTS_EACH = 1000


def connect(address: str) -> "psycopg2.extensions.connection":
    return psycopg2.connect(host=address, user="postgres", connect_timeout=20, sslmode="disable")


def open_accounts(address: str, clients: int) -> None:
    with connect(address) as connection, connection.cursor() as sql:
        sql.execute(
            "create table accounts (id int primary key, balance bigint); create table ledger (client int, n int)"
        )
        sql.execute("insert into accounts select generate_series(0, %s), 0", (clients * ACCOUNTS_EACH - 1,))
    connection.close()


class Client(threading.Thread):
    """It has its accounts to itself, so it knows what each must hold."""

    def __init__(self, address: str, number: int) -> None:
        super().__init__(daemon=True)
        self.address, self.number = address, number
        self.balances = dict.fromkeys(range(number * ACCOUNTS_EACH, (number + 1) * ACCOUNTS_EACH), 0)
        self.commits = 0
        self.longest_wait_s = 0.0
        self.error: BaseException | None = None
        self.ending = threading.Event()

    def transfer(self, connection: "psycopg2.extensions.connection") -> None:
        began, amount = time.monotonic(), random.randint(1, 100)
        with connection, connection.cursor() as sql:
            for account, change in zip(random.sample(list(self.balances), 2), (-amount, amount)):
                sql.execute(
                    "update accounts set balance = balance + %s where id = %s returning balance", (change, account)
                )
                self.balances[account] += change
                assert sql.fetchall() == [(self.balances[account],)], f"account {account} has the wrong balance"
            sql.execute("insert into ledger values (%s, %s)", (self.number, self.commits))
        self.commits += 1
        self.longest_wait_s = max(self.longest_wait_s, time.monotonic() - began)

    def run(self) -> None:
        try:
            connection = connect(self.address)
            while not self.ending.is_set():
                self.transfer(connection)
            connection.close()
        except Exception as error:
            self.error = error

    def audit(self) -> None:
        """The database must have exactly what it confirmed."""
        with connect(self.address) as connection, connection.cursor() as sql:
            sql.execute("select id, balance from accounts where id / %s = %s", (ACCOUNTS_EACH, self.number))
            assert dict(sql.fetchall()) == self.balances, f"client {self.number}'s balances are wrong"
            sql.execute("select n from ledger where client = %s order by n", (self.number,))
            assert [n for (n,) in sql.fetchall()] == list(
                range(self.commits)
            ), f"client {self.number}'s ledger is wrong"
        connection.close()
