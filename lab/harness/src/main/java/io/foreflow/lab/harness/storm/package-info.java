/** {@code bench storm}: lays a cluster out, drives its load processes, and reports. */
package io.foreflow.lab.harness.storm;
