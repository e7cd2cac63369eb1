#!/usr/bin/env python3
"""usage: crowd.py HOSTS. Asks three controllers for the roster as that many agents would, each on its own connection."""
import asyncio
import contextlib
import itertools
import random
import struct
import sys

from machines import address_of, context_of


async def ask(tls, period):
    await asyncio.sleep(random.uniform(0, period))
    for controller in itertools.cycle(range(3)):
        with contextlib.suppress(OSError, EOFError), contextlib.ExitStack() as closing:
            reader, writer = await asyncio.wait_for(asyncio.open_connection(address_of(f"ctl{controller}"), 7600), 1)
            closing.callback(writer.transport.abort)
            writer.write(b"FFROSTER")
            await writer.start_tls(tls)
            while True:
                writer.write(bytes(4))
                length, = struct.unpack(">i", await asyncio.wait_for(reader.readexactly(4), 10))
                if not await reader.readexactly(length):
                    break
                await asyncio.sleep(period)
        await asyncio.sleep(period if controller == 2 else 0)


async def main(hosts):
    tls = context_of("site/authority.pem", "site/operator0")
    await asyncio.gather(*(ask(tls, 2 + 0.003 * hosts) for _ in range(hosts)))


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1])))
