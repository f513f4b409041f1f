#include "check.h"
#include <linux/futex.h>
#include <semaphore.h>
#include <sys/sem.h>
#include <sys/shm.h>

static int first, second;
static pthread_mutex_t mutex;
static long counter;

static long call_futex(int *address, int operation, int value, long timeout, int *other, int last) {
  return syscall(SYS_futex, address, operation, value, timeout, other, last);
}

static void *wait_on_first(void *bitset) { return (void *)call_futex(&first, FUTEX_WAIT_BITSET, 0, 0, NULL, (long)bitset); }

/* Moves count waiters from first to second, as they arrive. */
static void requeue_waiters(int count) {
  while ((count -= call_futex(&first, FUTEX_CMP_REQUEUE, 0, count, &second, 0)) > 0) usleep(1000);
}

static void initialize_mutex(pthread_mutex_t *target, int protocol, int robustness) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, protocol);
  pthread_mutexattr_setrobust(&attributes, robustness);
  pthread_mutexattr_setpshared(&attributes, robustness ? PTHREAD_PROCESS_SHARED : PTHREAD_PROCESS_PRIVATE);
  pthread_mutex_init(target, &attributes);
}

CASE(wait_checks_the_value_and_times_out) {
  struct timespec timeout = {0, MILLISECOND}, deadline = create_timespec(get_time(CLOCK_REALTIME) + MILLISECOND);
  SHOW(call_futex(&first, FUTEX_WAIT, 1, 0, NULL, 0));
  SHOW(call_futex(&first, FUTEX_WAIT_PRIVATE, 0, (long)&timeout, NULL, 0));
  SHOW(call_futex(&first, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 0, (long)&deadline, NULL, -1));
  SHOW(call_futex((int *)(buffer + 1), FUTEX_WAIT, 0, 0, NULL, 0));
  SHOW(call_futex(NULL, FUTEX_WAIT, 0, 0, NULL, 0));
  start_interrupts(0);
  SHOW(call_futex(&first, FUTEX_WAIT, 0, 0, NULL, 0));
  SHOW(call_futex(&first, FUTEX_WAKE, 1, 0, NULL, 0));
}

CASE(requeue_moves_waiters_and_wake_selects_by_bitset) {
  pthread_t threads[3];
  for (long index = 0; index < 3; index++) threads[index] = start_thread(wait_on_first, (void *)(1L << index));
  SHOW(call_futex(&first, FUTEX_CMP_REQUEUE, 1, 1, &second, 5));
  requeue_waiters(3);
  SHOW(call_futex(&first, FUTEX_WAKE, 9, 0, NULL, 0));
  SHOW(call_futex(&second, FUTEX_WAKE_PRIVATE, 9, 0, NULL, 0));
  SHOW(call_futex(&second, FUTEX_WAKE_BITSET, 9, 0, NULL, 2));
  SHOW(join_thread(threads[1]));
  SHOW(call_futex(&first, FUTEX_WAKE_OP, 1, 9, &second, FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_GT, 0)));
  SHOW(call_futex(&first, FUTEX_WAKE_OP, 1, 9, &second, FUTEX_OP(FUTEX_OP_SET, 7, FUTEX_OP_CMP_EQ, 0)));
  SHOW(second);
  SHOW(join_thread(threads[0]) + join_thread(threads[2]));
}

static void *increment_counter(void *unused) {
  for (int index = 0; index < 50; index++) {
    pthread_mutex_lock(&mutex);
    long value = counter;
    usleep(10);
    counter = value + 1;
    pthread_mutex_unlock(&mutex);
  }
  return NULL;
}

static void *lock_with_timeout(void *unused) {
  struct timespec deadline = create_timespec(get_time(CLOCK_REALTIME) + MILLISECOND);
  return (void *)(long)pthread_mutex_timedlock(&mutex, &deadline);
}

CASE(mutexes_exclude_with_and_without_priority_inheritance) {
  for (int protocol = PTHREAD_PRIO_NONE; protocol <= PTHREAD_PRIO_INHERIT; protocol++) {
    pthread_t threads[4];
    initialize_mutex(&mutex, protocol, 0);
    for (int index = 0; index < 4; index++) threads[index] = start_thread(increment_counter, NULL);
    for (int index = 0; index < 4; index++) join_thread(threads[index]);
    SHOW(counter);
    pthread_mutex_lock(&mutex);
    SHOW(join_thread(start_thread(lock_with_timeout, NULL)));
    SHOW(pthread_mutex_unlock(&mutex));
  }
}

CASE(priority_inheritance_checks_the_owner) {
  SHOW(call_futex(&first, FUTEX_UNLOCK_PI, 0, 0, NULL, 0));
  SHOW(call_futex(&first, FUTEX_TRYLOCK_PI, 0, 0, NULL, 0));
  SHOW(first == gettid());
  SHOW(call_futex(&first, FUTEX_LOCK_PI, 0, 0, NULL, 0));
  SHOW(call_futex(&first, FUTEX_UNLOCK_PI, 0, 0, NULL, 0));
  SHOW(first);
}

CASE(robust_mutex_reports_the_death_of_its_owner) {
  for (int protocol = PTHREAD_PRIO_NONE; protocol <= PTHREAD_PRIO_INHERIT; protocol++) {
    pthread_mutex_t *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    int ends[2];
    initialize_mutex(shared, protocol, PTHREAD_MUTEX_ROBUST);
    pipe(ends);
    if (fork() == 0) pthread_mutex_lock(shared), write(ends[1], "a", 1), usleep(10000), _exit(0);
    read(ends[0], buffer, 1);
    SHOW(pthread_mutex_lock(shared));
  }
}

CASE(shared_futex_is_found_at_another_address) {
  int segment = shmget(IPC_PRIVATE, 4096, 0600);
  sem_t *semaphore = shmat(segment, NULL, 0);
  shmctl(segment, IPC_RMID, NULL);
  sem_init(semaphore, 1, 0);
  pid_t pid = fork();
  if (pid == 0) usleep(10000), sem_post(shmat(segment, NULL, 0)), pause();
  SHOW(sem_wait(semaphore));
  kill(pid, SIGKILL);
}

CASE(equal_private_addresses_of_two_processes_are_different_futexes) {
  pid_t pid = fork();
  if (pid == 0) wait_on_first((void *)1), _exit(0);
  usleep(10000);
  SHOW(call_futex(&first, FUTEX_WAKE, 1, 0, NULL, 0));
  kill(pid, SIGKILL);
}

CASE(system_v_semaphores_block) {
  int set = semget(IPC_PRIVATE, 2, 0600);
  struct sembuf down = {0, -1, 0}, up = {0, 1, 0};
  SHOW(semop(set, &(struct sembuf){0, -1, IPC_NOWAIT}, 1));
  SHOW(semtimedop(set, &down, 1, &(struct timespec){0, MILLISECOND}));
  pid_t pid = fork();
  if (pid == 0) usleep(5000), semop(set, &up, 1), usleep(5000), semctl(set, 1, SETVAL, 1), pause();
  SHOW(semop(set, &down, 1));
  SHOW(semop(set, &(struct sembuf){1, -1, 0}, 1));
  kill(pid, SIGKILL);
  semctl(set, 0, SETVAL, 1);
  if (fork() == 0) semop(set, &(struct sembuf){0, -1, SEM_UNDO}, 1), semop(set, &(struct sembuf){1, 1, 0}, 1), usleep(5000), _exit(0);
  SHOW(semop(set, &(struct sembuf){1, -1, 0}, 1));
  SHOW(semop(set, &down, 1));
  start_interrupts(SA_RESTART);
  SHOW(semop(set, &down, 1));
  SHOW(semctl(set, 0, IPC_RMID));
}
