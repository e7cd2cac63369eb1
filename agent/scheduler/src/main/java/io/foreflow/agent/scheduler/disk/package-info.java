/** Measures a disk, and bounds and orders what the kernel is given for it. */
package io.foreflow.agent.scheduler.disk;
