package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.fetch.ConnectionQueue;

/** One socket to the shuffle server, which answers its requests one at a time. The caller makes one for each socket. */
public class Connection {
    final ConnectionQueue queue = new ConnectionQueue();
}
