/* A target that keeps nothing, and whose GET has the defect that its key names. Argument: port. */
#include <arpa/inet.h>
#include <assert.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int counter;

static void *increment_counter(void *unused) {
  counter++;
  return NULL;
}

static int read_key(const char *key) {
  volatile int largest = INT_MAX, zero = 0;
  int *page = calloc(4, sizeof *page);
  pthread_t thread;
  assert(strcmp(key, "assert"));
  if (!strcmp(key, "null")) return *(int *)(long)zero;
  if (!strcmp(key, "trap")) __builtin_trap();
  if (!strcmp(key, "divide")) return largest / zero;
  if (!strcmp(key, "recurse")) return read_key(key) + 1;
  if (!strcmp(key, "overflow")) return largest + 1;
  if (!strcmp(key, "freed")) free(page);
  if (!strcmp(key, "race")) {
    pthread_create(&thread, NULL, increment_counter, NULL);
    increment_counter(NULL);
    pthread_join(thread, NULL);
  }
  return *page;
}

static void *serve_client(void *client) {
  FILE *input = fdopen((long)client, "r");
  char words[4][256];
  for (int count; fscanf(input, " *%d", &count) == 1;) {
    for (int index = 0; index < count; index++) fscanf(input, " $%*d %255s", words[index]);
    const char *reply = "+OK";
    if (!strcmp(words[0], "PING")) reply = "+PONG";
    if (!strcmp(words[0], "BUILD")) reply = "$1\r\n1";
    if (!strcmp(words[0], "FEATURES")) reply = "*0";
    if (!strcmp(words[0], "GET")) read_key(words[1]), reply = "$-1";
    dprintf((long)client, "%s\r\n", reply);
  }
  return NULL;
}

int main(int count, char **arguments) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 64)) return 1;
  for (pthread_t thread;;) pthread_create(&thread, NULL, serve_client, (void *)(long)accept(listener, NULL, NULL));
}
