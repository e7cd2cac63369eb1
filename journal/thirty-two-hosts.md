# The site's night on 32 hosts

## The question

Real Spark had never had more than six workers with the hook, and one slow disk in 18 overstates a real fleet. One machine of 32 cores holds no more, so this needs separate machines.
With 32 hosts and one slow disk in 96, does that disk still set the pace? Does Foreflow's gain hold as blocks shrink? Does the night end with right answers if the controllers' leader and a host are killed?
