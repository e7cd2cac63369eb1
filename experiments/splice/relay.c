/* The most that any relay can move on one core: between two loopback connections, by copying or with splice(2). */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char buffer[1 << 20];

static long checked(long result) {
    if (result < 0) {
        perror("relay");
        exit(1);
    }
    return result;
}

static void connect_pair(int ends[2]) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = checked(socket(AF_INET, SOCK_STREAM, 0));
    checked(bind(listener, (void *)&address, size));
    checked(listen(listener, 1));
    checked(getsockname(listener, (void *)&address, &size));
    ends[0] = checked(socket(AF_INET, SOCK_STREAM, 0));
    checked(connect(ends[0], (void *)&address, size));
    ends[1] = checked(accept(listener, NULL, NULL));
}

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int count, char **arguments) {
    if (count != 3 || atol(arguments[2]) < 1 || atol(arguments[2]) > (long)sizeof buffer) {
        fputs("usage: relay copy|splice READ_BYTES\n", stderr);
        return 2;
    }
    int splicing = strcmp(arguments[1], "splice") == 0, in[2], out[2], through[2];
    long step = atol(arguments[2]);
    connect_pair(in);
    connect_pair(out);
    checked(pipe(through));
    checked(fcntl(through[0], F_SETPIPE_SZ, sizeof buffer));
    pid_t source = checked(fork());
    while (source == 0) checked(write(in[0], buffer, sizeof buffer));
    pid_t sink = checked(fork());
    while (sink == 0) checked(read(out[1], buffer, sizeof buffer));

    double total = 0;
    for (double start = seconds(CLOCK_MONOTONIC); seconds(CLOCK_MONOTONIC) - start < 1;) {
        long got = checked(splicing ? splice(in[1], NULL, through[1], NULL, step, 0) : read(in[1], buffer, step));
        for (long put = 0; put < got;) {
            put += checked(splicing ? splice(through[0], NULL, out[0], NULL, got - put, 0)
                                    : write(out[0], buffer + put, got - put));
        }
        total += got;
    }
    printf("%.2f GB for each second of processor time\n", total / 1e9 / seconds(CLOCK_PROCESS_CPUTIME_ID));
    kill(source, SIGKILL);
    kill(sink, SIGKILL);
}
