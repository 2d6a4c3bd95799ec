"""A process forks while many of its threads contend for the locks of a client."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Barrier

from process_helpers import run_forked


@contextmanager
def read_concurrently(client, path, thread_count):
    def read_file():
        barrier.wait()
        return [client.open(path).read().data for _ in range(3)]

    barrier = Barrier(thread_count + 1)
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(read_file) for _ in range(thread_count)]
        barrier.wait()
        yield
    assert [future.result() for future in futures] == [[b"data"] * 3] * thread_count


def test_grandchild_that_is_forked_during_the_first_calls_of_its_parent_works(client, file):
    def run_grandchild():
        with read_concurrently(client, file.path, 32):
            pass

    def run_child():
        with read_concurrently(client, file.path, 64):
            run_forked(*[run_grandchild] * 4)

    file.write(0, b"data")
    for _ in range(20):
        run_forked(run_child)
