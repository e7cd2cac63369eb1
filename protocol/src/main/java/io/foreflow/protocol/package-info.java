/** What both ends of a session agree on, and how a node introduces itself. */
package io.foreflow.protocol;
