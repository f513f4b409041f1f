/* Usage: store DEFECT NUMBER */
#include <assert.h>
#include <execinfo.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int commit_count;

void print_stack(int signal_number) {
  void *frames[16];
  fprintf(stderr, "store got signal %d\n", signal_number);
  backtrace_symbols_fd(frames, backtrace(frames, 16), 2);
  signal(signal_number, SIG_DFL);
  raise(signal_number);
}

void copy_value(char *page, int length) { memset(page, 1, length); }
int read_page(char *page) { return page[3]; }
int add_timestamp(int number) { return INT_MAX + number; }
void pin_page(int pin_count) { assert(pin_count < 2); }
void count_commit(void) { commit_count++; }
void *flush_log(void *unused) { return commit_count ? unused : NULL; }

int main(int argument_count, char **arguments) {
  int number = atoi(arguments[2]);
  char *page = malloc(number);
  pthread_t thread;
  if (!strcmp(arguments[1], "overflow")) copy_value(page, 2 * number);
  if (!strcmp(arguments[1], "freed")) free(page), read_page(page);
  if (!strcmp(arguments[1], "freed-twice")) free(page), free(page);
  if (!strcmp(arguments[1], "addition")) add_timestamp(number);
  if (!strcmp(arguments[1], "assertion")) pin_page(number);
  if (!strcmp(arguments[1], "null")) read_page(NULL);
  if (!strcmp(arguments[1], "handled-null")) signal(SIGSEGV, print_stack), read_page(NULL);
  if (!strcmp(arguments[1], "race")) {
    pthread_create(&thread, NULL, flush_log, NULL);
    for (volatile int index = 0; index < number; index++) {}
    count_commit();
    pthread_join(thread, NULL);
  }
  fputs("store: stopping\n", stderr);
  _Exit(0);
}
