/* server PORT [NEXT_PORT]: answers each line on PORT. With NEXT_PORT, it relays the line to that
 * server and its answer back. Otherwise "time" gives the wall clock, "wait" answers at the wall
 * clock's next hour, "block" never answers, and any other line is echoed. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int next_port;

static struct sockaddr_in create_address(int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

static void *relay_answers(void *argument) {
  int *descriptors = argument, length;
  char buffer[256];
  while ((length = read(descriptors[1], buffer, sizeof buffer)) > 0) write(descriptors[0], buffer, length);
  dprintf(descriptors[0], "%s\n", length == 0 ? "EOF" : strerrorname_np(errno));
  return NULL;
}

static void *serve_client(void *argument) {
  int descriptors[2] = {(long)argument, -1};
  pthread_t thread;
  if (next_port) {
    struct sockaddr_in address = create_address(next_port);
    descriptors[1] = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(descriptors[1], (void *)&address, sizeof address)) {
      dprintf(descriptors[0], "%s\n", strerrorname_np(errno));
      return NULL;
    }
    pthread_create(&thread, NULL, relay_answers, descriptors);
  }
  FILE *input = fdopen(descriptors[0], "r");
  char line[256];
  while (fgets(line, sizeof line, input)) {
    if (next_port) {
      write(descriptors[1], line, strlen(line));
    } else if (!strcmp(line, "time\n")) {
      dprintf(descriptors[0], "%ld\n", time(NULL));
    } else if (!strcmp(line, "wait\n")) {
      clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){time(NULL) + 3600}, NULL);
      dprintf(descriptors[0], "done\n");
    } else if (!strcmp(line, "block\n")) {
      pause();
    } else {
      write(descriptors[0], line, strlen(line));
    }
  }
  if (next_port) pthread_join(thread, NULL);
  return NULL;
}

int main(int count, char **arguments) {
  signal(SIGPIPE, SIG_IGN);
  next_port = count > 2 ? atoi(arguments[2]) : 0;
  struct sockaddr_in address = create_address(atoi(arguments[1]));
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
  for (pthread_t thread;;) pthread_create(&thread, NULL, serve_client, (void *)(long)accept(listener, NULL, NULL));
}
