// relay PORT SERVER_PORT THREADS copy|splice [WINDOW_BYTES]: forwards loopback connections and parses nothing.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

enum { STEP = 512 * 1024, SOCKETS = 4096 };
static int peer[SOCKETS], splices;

// Writes block, since the benchmark's ends always read.
static void *carry(void *poll) {
    char *buffer = malloc(STEP);
    int ends[2];
    pipe(ends);
    fcntl(ends[1], F_SETPIPE_SZ, 2 * STEP);
    for (struct epoll_event ready[64];;) {
        int count = epoll_wait((long) poll, ready, 64, -1);
        for (int i = 0; i < count; i++) {
            int from = ready[i].data.fd;
            long left = splices ? splice(from, 0, ends[1], 0, STEP, 0) : read(from, buffer, STEP), sent = 1;
            if (left <= 0) {
                epoll_ctl((long) poll, EPOLL_CTL_DEL, from, 0);
                shutdown(peer[from], SHUT_WR);
            }
            for (char *at = buffer; left > 0 && sent > 0; left -= sent, at += sent) {
                sent = splices ? splice(ends[0], 0, peer[from], 0, left, 0) : write(peer[from], at, left);
            }
        }
    }
}

static void set(int socket, int level, int option, int value) {
    setsockopt(socket, level, option, &value, sizeof value);
}

int main(int count, char **words) {
    signal(SIGPIPE, SIG_IGN);
    struct sockaddr_in own = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}}, far = own;
    far.sin_port = htons(atoi(words[2]));
    int threads = atoi(words[3]), window = count > 5 ? atoi(words[5]) : 0, listener = socket(AF_INET, SOCK_STREAM, 0);
    long polls[16];
    splices = !strcmp(words[4], "splice");
    for (int i = 0; i < threads; i++) {
        pthread_create(&(pthread_t){0}, 0, carry, (void *) (polls[i] = epoll_create1(0)));
    }
    set(listener, SOL_SOCKET, SO_REUSEADDR, 1);
    bind(listener, (void *) &own, sizeof own);
    listen(listener, 128);
    for (int turn = 0;; turn++) {
        int pair[2] = {accept(listener, 0, 0), socket(AF_INET, SOCK_STREAM, 0)};
        connect(pair[1], (void *) &far, sizeof far);
        if (window) {
            // This grows the receive buffer, beyond what SO_RCVBUF may ask for.
            set(pair[1], SOL_SOCKET, SO_RCVLOWAT, window);
            set(pair[1], SOL_SOCKET, SO_RCVLOWAT, 1);
        }
        for (int i = 0; i < 2; i++) {
            peer[pair[i]] = pair[1 - i];
            set(pair[i], IPPROTO_TCP, TCP_NODELAY, 1);
            epoll_ctl(polls[turn % threads], EPOLL_CTL_ADD, pair[i], &(struct epoll_event){EPOLLIN, {.fd = pair[i]}});
        }
    }
}
