"""Each review reaches PostgreSQL once, with the score that its client was told, whatever is killed."""

import itertools
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from tidewater import RunFailed


def assert_stored_once(postgres, product, answers):
    stored = postgres.rows("SELECT number, score FROM reviews WHERE product = %s ORDER BY number", product)
    assert stored == sorted((it.number, it.score) for it in answers)
    rating = postgres.rows("SELECT reviews, total_score FROM ratings WHERE product = %s", product)
    assert rating == [(len(answers), sum(it.score for it in answers))]


def wait_until(is_so):
    deadline = time.monotonic() + 60
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.fixture
def start_worker(app, cluster):
    """Puts real processes in the place of the cluster's own worker."""
    workers = []

    def start():
        workers.append(subprocess.Popen(["env", f"TIDEWATER_CLUSTER={cluster.folder}", sys.executable, app.__file__]))
        return workers[-1]

    cluster.kill_worker()
    yield start
    for worker in workers:
        worker.kill()
        worker.wait()
    cluster.restart_worker()


@pytest.mark.parametrize("victim", ["worker", "nodes"])
def test_a_crash_just_after_the_commit_writes_nothing_twice(app, cluster, postgres, victim):
    with cluster.crash_after(app.publish, of=victim):
        answer = cluster.client.run(app.submit, app.Review(victim, "Sturdy."), id=victim)
    assert cluster.client.run(app.submit, app.Review(victim, "Sturdy."), id=victim) == answer
    assert_stored_once(postgres, victim, [answer])


@pytest.mark.parametrize(("body", "reason"), [("Buy now!", "spam"), ("a\0b", "NUL")], ids=["spam", "NUL"])
def test_a_review_that_is_refused_is_not_stored(app, cluster, postgres, body, reason):
    with pytest.raises(RunFailed, match=reason):
        cluster.client.run(app.submit, app.Review("refused", body), id=reason)
    assert postgres.rows("SELECT FROM reviews WHERE product = 'refused'") == []


def test_one_worker_waits_for_many_answers_of_the_model_at_once(app, cluster, postgres, model, monkeypatch):
    asked, judge = set(), model.judge

    def judge_once_all_have_asked(text):
        asked.add(text)
        wait_until(lambda: len(asked) == 30)
        return judge(text)

    monkeypatch.setattr(model, "judge", judge_once_all_have_asked)
    with ThreadPoolExecutor(30) as pool:
        ids = [f"slow-{number}" for number in range(30)]
        answers = list(pool.map(lambda id: cluster.client.run(app.submit, app.Review("slow", id), id=id), ids))
    assert_stored_once(postgres, "slow", answers)


def test_a_worker_that_is_killed_between_its_two_writes_leaves_neither(app, cluster, postgres, start_worker):
    worker = start_worker()
    with psycopg.connect(postgres.url) as blocker:
        blocker.execute("LOCK TABLE ratings")
        cluster.client.start(app.submit, app.Review("half", "Fine."), id="half")
        wait_until(lambda: postgres.rows("SELECT FROM pg_locks WHERE NOT granted"))
        worker.kill()
        worker.wait()
    start_worker()
    assert_stored_once(postgres, "half", [cluster.client.result(app.submit, id="half")])


def test_every_review_counts_once_while_workers_a_node_and_the_database_die(app, cluster, postgres, start_worker):
    answers, numbers, is_over = [], itertools.count(), threading.Event()

    def submit():
        while not is_over.is_set():
            answers.append(cluster.client.run(app.submit, app.Review("load", "Good."), id=f"load-{next(numbers)}"))

    def goes_on():
        goal = len(answers) + 30
        wait_until(lambda: len(answers) >= goal)

    worker = start_worker()
    with ThreadPoolExecutor(20) as pool:
        clients = [pool.submit(submit) for _ in range(20)]
        try:
            for _ in range(2):
                goes_on()
                worker.kill()
                worker = start_worker()
            goes_on()
            postgres.crash()
            cluster.kill_node(0)
            postgres.start()
            goes_on()
        finally:
            is_over.set()
            cluster.restart_nodes()
    for client in clients:
        client.result()
    assert_stored_once(postgres, "load", answers)
