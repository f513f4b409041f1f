#include "check.h"
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/un.h>

typedef struct { struct sockaddr_storage value; socklen_t length; } address_t;
#define ADDRESS(address) (void *)&(address).value, (address).length

static address_t create_address(const char *host, int port) {
  address_t address = {0};
  struct sockaddr_in *ipv4 = (void *)&address.value;
  struct sockaddr_in6 *ipv6 = (void *)&address.value;
  int is_ipv6 = strchr(host, ':') != NULL;
  ipv4->sin_family = is_ipv6 ? AF_INET6 : AF_INET;
  ipv4->sin_port = port;
  inet_pton(ipv4->sin_family, host, is_ipv6 ? (void *)&ipv6->sin6_addr : (void *)&ipv4->sin_addr);
  address.length = is_ipv6 ? sizeof *ipv6 : sizeof *ipv4;
  return address;
}

static address_t create_unix_address(const char *name, int length) {
  address_t address = {{AF_UNIX}, 2 + length};
  memcpy(((struct sockaddr_un *)&address.value)->sun_path, name, length);
  return address;
}

static address_t get_address(int descriptor) {
  address_t address = {.length = sizeof address.value};
  getsockname(descriptor, (void *)&address.value, &address.length);
  return address;
}

static int get_port(int descriptor) {
  address_t address = get_address(descriptor);
  return ((struct sockaddr_in *)&address.value)->sin_port;
}

static void show_host(address_t address) {
  void *ipv4 = &((struct sockaddr_in *)&address.value)->sin_addr, *ipv6 = &((struct sockaddr_in6 *)&address.value)->sin6_addr;
  int family = address.value.ss_family;
  printf("%s, length %d\n", inet_ntop(family, family == AF_INET ? ipv4 : ipv6, buffer, 64), address.length);
}

static int bind_socket(const char *host, int type) {
  address_t address = create_address(host, 0);
  int descriptor = socket(address.value.ss_family, type, 0);
  SHOW(bind(descriptor, ADDRESS(address)));
  return descriptor;
}

static int get_option(int descriptor, int level, int name) {
  int value;
  return getsockopt(descriptor, level, name, &value, &(socklen_t){sizeof value}) ? -1 : value;
}

static int listener, client, server;

static void connect_pair(const char *host) {
  listener = bind_socket(host, SOCK_STREAM);
  listen(listener, 8);
  address_t address = get_address(listener);
  client = socket(address.value.ss_family, SOCK_STREAM, 0);
  SHOW(connect(client, ADDRESS(address)));
  server = accept(listener, NULL, NULL);
}

static void *drain_socket(void *descriptor) {
  long total = 0;
  char chunk[50000];
  for (long length; (length = read((long)descriptor, chunk, sizeof chunk)) > 0;) total += length;
  return (void *)total;
}

CASE(tcp_transfers_data) {
  connect_pair("127.0.0.1");
  SHOW(get_events(client));
  SHOW(writev(client, (struct iovec[]){{"abc", 3}, {"", 0}, {"defg", 4}}, 3));
  SHOW(wait_for_events(server, POLLIN));
  int count;
  ioctl(server, FIONREAD, &count);
  SHOW(count);
  SHOW(recv(server, buffer, 2, MSG_PEEK));
  SHOW(readv(server, (struct iovec[]){{buffer, 2}, {buffer + 2, 3}}, 2));
  SHOW(recv(server, buffer + 5, 100, 0));
  puts(buffer);
  SHOW(recv(server, buffer, 100, MSG_DONTWAIT));
  SHOW(read(server, buffer, 0));
  SHOW(write(client, (void *)8, 1));
}

/* Each descriptor is used several times in a row, which the sandbox serves without a stop. */
CASE(consecutive_calls_on_one_socket) {
  int pair[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
  for (int index = 0; index < 4; index++) SHOW(send(pair[0], "abcdefgh" + 2 * index, 2, 0));
  SHOW(send(pair[0], (void *)8, 1, 0));
  SHOW(recv(pair[1], buffer, 1, 0));
  SHOW(recv(pair[1], buffer + 1, 2, 0) + recv(pair[1], buffer + 3, 1, 0) + recv(pair[1], buffer + 4, 1, MSG_PEEK));
  SHOW(recv(pair[1], buffer + 4, 99, 0) + send(pair[1], "i", 1, 0) + recv(pair[1], buffer, 1, MSG_DONTWAIT));
  puts(buffer);
  SHOW(recv(pair[1], buffer, 1, MSG_DONTWAIT));
  SHOW(write(pair[0], buffer, 30000));
  SHOW(recv(pair[1], buffer, 1, 0));
  SHOW(recv(pair[1], buffer, 99999, 0));
  SHOW(write(pair[1], "j", 1) + close(pair[1]) + write(pair[1], "k", 1));
  SHOW(recv(pair[0], buffer, 9, 0));
  SHOW(recv(pair[0], buffer, 9, MSG_DONTWAIT));
}

CASE(data_sent_just_before_a_crash_or_a_busy_wait_arrives) {
  connect_pair("127.0.0.1");
  if (fork() == 0) {
    send(client, "a", 1, 0);
    send(client, "b", 1, 0);
    while (recv(client, buffer, 1, MSG_DONTWAIT) < 0) continue;
    send(client, "c", 1, 0);
    __builtin_trap();
  }
  close(client);
  SHOW(recv(server, buffer, 2, MSG_WAITALL));
  send(server, "d", 1, 0);
  SHOW(recv(server, buffer + 2, 9, MSG_WAITALL));
  puts(buffer);
}

CASE(tcp_reports_addresses_and_options) {
  connect_pair("127.0.0.1");
  show_host(get_address(client));
  address_t peer = {.length = sizeof peer.value};
  SHOW(getpeername(server, (void *)&peer.value, &peer.length));
  SHOW(((struct sockaddr_in *)&peer.value)->sin_port == get_port(client));
  SHOW(getpeername(listener, (void *)&peer.value, &peer.length));
  SHOW(get_option(listener, SOL_SOCKET, SO_ACCEPTCONN));
  SHOW(get_option(server, SOL_SOCKET, SO_TYPE));
  SHOW(setsockopt(server, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)));
  SHOW(get_option(server, IPPROTO_TCP, TCP_NODELAY));
}

CASE(tcp_refuses_calls_in_the_wrong_state) {
  connect_pair("127.0.0.1");
  address_t address = get_address(listener);
  int idle = socket(AF_INET, SOCK_STREAM, 0);
  SHOW(get_events(idle));
  SHOW(read(idle, buffer, 1));
  SHOW(send(idle, "a", 1, MSG_NOSIGNAL));
  SHOW(accept(idle, NULL, NULL));
  SHOW(shutdown(idle, SHUT_RDWR));
  SHOW(bind(idle, ADDRESS(address)));
  SHOW(bind(listener, ADDRESS(address)));
  SHOW(connect(client, ADDRESS(address)));
  SHOW(listen(client, 1));
}

CASE(tcp_connects_without_blocking) {
  listener = bind_socket("127.0.0.1", SOCK_STREAM | SOCK_NONBLOCK);
  address_t address = get_address(listener);
  int refused = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  SHOW(connect(socket(AF_INET, SOCK_STREAM, 0), ADDRESS(address)));
  SHOW(connect(refused, ADDRESS(address)));
  SHOW(wait_for_events(refused, POLLOUT));
  SHOW(get_option(refused, SOL_SOCKET, SO_ERROR));
  SHOW(get_option(refused, SOL_SOCKET, SO_ERROR));
  listen(listener, 8);
  SHOW(accept(listener, NULL, NULL));
  client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  SHOW(connect(client, ADDRESS(address)));
  SHOW(wait_for_events(client, POLLOUT));
  SHOW(connect(client, ADDRESS(address)));
  SHOW(connect(client, ADDRESS(address)));
  SHOW(wait_for_events(listener, POLLIN));
  server = accept4(listener, NULL, NULL, SOCK_NONBLOCK | SOCK_CLOEXEC);
  SHOW(fcntl(server, F_GETFD));
  SHOW(read(server, buffer, 1));
}

CASE(tcp_closes_one_direction) {
  connect_pair("127.0.0.1");
  SHOW(shutdown(client, SHUT_WR));
  SHOW(wait_for_events(server, POLLRDHUP));
  SHOW(read(server, buffer, 1));
  SHOW(write(server, "a", 1));
  SHOW(read(client, buffer, 9));
  SHOW(send(client, "a", 1, MSG_NOSIGNAL));
  close(server);
  SHOW(wait_for_events(client, POLLRDHUP));
}

CASE(tcp_write_after_the_peer_closed_raises_sigpipe) {
  connect_pair("127.0.0.1");
  set_handler(SIGPIPE, count_signal, 0);
  close(server);
  SHOW(wait_for_events(client, POLLRDHUP));
  SHOW(write(client, "a", 1));
  SHOW(wait_for_events(client, 0));
  SHOW(read(client, buffer, 1));
  SHOW(write(client, "a", 1));
  SHOW(send(client, "a", 1, MSG_NOSIGNAL));
  SHOW(signal_count);
}

CASE(tcp_close_with_unread_data_or_linger_resets) {
  connect_pair("127.0.0.1");
  write(client, "a", 1);
  wait_for_events(server, POLLIN);
  close(server);
  SHOW(wait_for_events(client, 0));
  SHOW(read(client, buffer, 1));
  SHOW(read(client, buffer, 1));
  connect_pair("127.0.0.1");
  setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
  close(server);
  SHOW(read(client, buffer, 1));
}

CASE(tcp_buffer_is_bounded_and_blocking_write_is_complete) {
  connect_pair("127.0.0.1");
  long total = 0, length;
  while ((length = send(client, buffer, sizeof buffer, MSG_DONTWAIT)) > 0) total += length;
  SHOW(length);
  pthread_t reader = start_thread(drain_socket, (void *)(long)server);
  for (int index = 0; index < 12; index++) SHOW(write(client, buffer, sizeof buffer));
  close(client);
  SHOW(join_thread(reader) - total);
}

static void *send_in_parts(void *unused) {
  for (int index = 0; index < 3; index++) usleep(5000), write(client, "abc", 3);
  return NULL;
}

CASE(tcp_waits_for_all_or_a_timeout) {
  connect_pair("127.0.0.1");
  pthread_t writer = start_thread(send_in_parts, NULL);
  SHOW(recv(server, buffer, 9, MSG_WAITALL));
  join_thread(writer);
  setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 20000}, sizeof(struct timeval));
  long start = get_time(CLOCK_MONOTONIC);
  SHOW(read(server, buffer, 1));
  SHOW(get_time(CLOCK_MONOTONIC) - start >= 10 * MILLISECOND);
}

static void *accept_connection(void *unused) { return (void *)(long)(accept(listener, NULL, NULL) < 0 ? errno : 0); }

CASE(shutdown_of_a_listener_ends_accept) {
  connect_pair("127.0.0.1");
  pthread_t acceptor = start_thread(accept_connection, NULL);
  usleep(10000);
  SHOW(shutdown(listener, SHUT_RDWR));
  SHOW(join_thread(acceptor));
}

CASE(reuse_options_share_a_port) {
  for (int option = 0; option < 2; option++) {
    int first = socket(AF_INET, SOCK_STREAM, 0), second = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(first, SOL_SOCKET, option ? SO_REUSEPORT : SO_REUSEADDR, &(int){1}, sizeof(int));
    setsockopt(second, SOL_SOCKET, option ? SO_REUSEPORT : SO_REUSEADDR, &(int){1}, sizeof(int));
    address_t address = create_address("127.0.0.1", 0);
    bind(first, ADDRESS(address));
    address = get_address(first);
    SHOW(bind(second, ADDRESS(address)));
    SHOW(listen(first, 1));
    SHOW(listen(second, 1));
  }
}

CASE(ipv6_connects_and_maps_ipv4) {
  connect_pair("::1");
  show_host(get_address(client));
  listener = bind_socket("::ffff:127.0.0.1", SOCK_STREAM);
  listen(listener, 1);
  address_t address = create_address("127.0.0.1", get_port(listener)), peer = {.length = sizeof peer.value};
  SHOW(connect(socket(AF_INET, SOCK_STREAM, 0), ADDRESS(address)));
  accept(listener, (void *)&peer.value, &peer.length);
  show_host(peer);
}

CASE(udp_keeps_boundaries_and_sources) {
  int receiver = bind_socket("127.0.0.1", SOCK_DGRAM), sender = socket(AF_INET, SOCK_DGRAM, 0);
  address_t address = get_address(receiver), source = {.length = sizeof source.value};
  SHOW(write(sender, "a", 1));
  SHOW(sendto(sender, "abcdef", 6, 0, ADDRESS(address)));
  SHOW(sendto(sender, "", 0, 0, ADDRESS(address)));
  SHOW(sendto(sender, "ghij", 4, 0, ADDRESS(address)));
  SHOW(sendto(sender, buffer, 70000, 0, ADDRESS(address)));
  SHOW(recv(receiver, buffer, 1, MSG_PEEK | MSG_TRUNC));
  SHOW(recvfrom(receiver, buffer, 3, 0, (void *)&source.value, &source.length));
  show_host(source);
  SHOW(((struct sockaddr_in *)&source.value)->sin_port == get_port(sender));
  SHOW(read(receiver, buffer, 9));
  struct msghdr message = {.msg_iov = &(struct iovec){buffer, 2}, .msg_iovlen = 1};
  SHOW(recvmsg(receiver, &message, 0));
  SHOW(message.msg_flags);
  SHOW(recv(receiver, buffer, 9, MSG_DONTWAIT));
}

CASE(udp_connects_to_itself_and_drops_when_full) {
  int descriptor = bind_socket("::1", SOCK_DGRAM), count = 0;
  address_t address = get_address(descriptor);
  SHOW(connect(descriptor, ADDRESS(address)));
  struct mmsghdr message = {{.msg_iov = &(struct iovec){buffer, 60000}, .msg_iovlen = 1}};
  SHOW(sendmmsg(descriptor, &message, 1, 0));
  SHOW(recvmmsg(descriptor, &message, 1, 0, NULL));
  SHOW(message.msg_len);
  for (int index = 0; index < 1000; index++) write(descriptor, buffer, 60000);
  while (recv(descriptor, buffer, 1, MSG_DONTWAIT) > 0) count++;
  SHOW(count > 0 && count < 1000);
}

CASE(udp_learns_of_a_refusal) {
  int receiver = bind_socket("127.0.0.1", SOCK_DGRAM), sender = bind_socket("127.0.0.1", SOCK_DGRAM);
  address_t address = get_address(receiver);
  connect(receiver, ADDRESS(address));
  connect(sender, ADDRESS(address));
  SHOW(write(sender, "a", 1));
  SHOW(read(sender, buffer, 1));
}

CASE(unix_stream_has_a_file) {
  address_t address = create_unix_address("socket", 7), alias = create_unix_address("./socket", 9);
  listener = socket(AF_UNIX, SOCK_STREAM, 0);
  client = socket(AF_UNIX, SOCK_STREAM, 0);
  SHOW(connect(client, ADDRESS(address)));
  SHOW(bind(listener, ADDRESS(address)));
  SHOW(bind(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(address)));
  SHOW(connect(client, ADDRESS(address)));
  SHOW(listen(listener, 1));
  SHOW(connect(client, ADDRESS(alias)));
  server = accept(listener, NULL, NULL);
  SHOW(get_address(server).length);
  SHOW(get_address(client).length);
  struct ucred credentials;
  getsockopt(server, SOL_SOCKET, SO_PEERCRED, &credentials, &(socklen_t){sizeof credentials});
  SHOW(credentials.pid == getpid() && credentials.uid == getuid());
  SHOW(write(client, "abc", 3));
  SHOW(read(server, buffer, 9));
  close(listener);
  SHOW(connect(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(address)));
  SHOW(unlink("socket"));
}

CASE(unix_datagrams_use_an_abstract_name) {
  char name[64] = {0};
  address_t address = create_unix_address(name, 1 + sprintf(name + 1, "isofarm-test-%d", getpid()));
  int receiver = socket(AF_UNIX, SOCK_DGRAM, 0), sender = socket(AF_UNIX, SOCK_DGRAM, 0);
  SHOW(bind(receiver, ADDRESS(address)));
  SHOW(sendto(sender, "abc", 3, 0, ADDRESS(address)));
  SHOW(read(receiver, buffer, 9));
  SHOW(connect(sender, ADDRESS(address)));
  long length;
  while ((length = send(sender, buffer, 1000, MSG_DONTWAIT)) > 0) continue;
  SHOW(length);
  close(receiver);
  SHOW(write(sender, "a", 1));
}

CASE(socket_pairs_of_each_type) {
  int types[] = {SOCK_STREAM, SOCK_SEQPACKET, SOCK_DGRAM}, pair[2];
  for (int index = 0; index < 3; index++) {
    SHOW(socketpair(AF_UNIX, types[index] | SOCK_NONBLOCK, 0, pair));
    write(pair[0], "abc", 3);
    write(pair[0], "de", 2);
    SHOW(read(pair[1], buffer, 2));
    SHOW(read(pair[1], buffer, 9));
    close(pair[0]);
    SHOW(get_events(pair[1]));
    SHOW(read(pair[1], buffer, 9));
    SHOW(send(pair[1], "a", 1, MSG_NOSIGNAL));
  }
  socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
  write(pair[1], "a", 1);
  close(pair[0]);
  SHOW(read(pair[1], buffer, 1));
  SHOW(read(pair[1], buffer, 1));
}

static int get_tcp_state(int descriptor) {
  struct tcp_info information;
  return getsockopt(descriptor, SOL_TCP, TCP_INFO, &information, &(socklen_t){sizeof information}) ?: information.tcpi_state;
}

CASE(tcp_info_shows_the_state) {
  connect_pair("127.0.0.1");
  SHOW(get_tcp_state(listener));
  SHOW(get_tcp_state(server));
  close(client);
  wait_for_events(server, POLLIN);
  SHOW(get_tcp_state(server));
}
