/** Gives a receiver its sockets and its timer. */
package io.foreflow.protocol.client;
