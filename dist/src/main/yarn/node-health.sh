#!/bin/sh
# It checks nothing. NodeManagers that were set up for 0.2.0 call it until they restart, and YARN kills a host's containers if it is missing.
