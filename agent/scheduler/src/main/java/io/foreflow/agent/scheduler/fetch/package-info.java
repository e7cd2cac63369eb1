/** A fetch's life on its connection, from its request to its end, and the limits on its wait. */
package io.foreflow.agent.scheduler.fetch;
