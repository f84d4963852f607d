import asyncio
import errno
import select
import socket
import ssl

from tidewater._pool import Pool


async def test_a_try_that_is_given_up_resets_its_connection():
    loop, pool = asyncio.get_running_loop(), Pool(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        request = asyncio.create_task(pool.request("DELETE", f"http://127.0.0.1:{listener.getsockname()[1]}"))
        with (await loop.sock_accept(listener))[0] as connection:
            await loop.sock_recv(connection, 4096)
            request.cancel()
            await asyncio.wait([request])
            await pool.close()
            errors = select.poll()
            errors.register(connection, select.POLLERR)
            await asyncio.to_thread(errors.poll, 30_000)
            assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) in (errno.ECONNRESET, errno.EPIPE)
