/** Gives a replica's core its threads and its port. */
package io.foreflow.controller.server;
