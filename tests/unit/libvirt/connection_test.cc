#include "libvirt/connection/connection.h"

#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <csignal>
#include <future>

#include "guest/process/socket.h"
#include "support/scratch.h"

namespace {

// Breakpoints in libvirt's library, for this thread.
thread_local std::function<void()> before_waiting, after_waking_the_waiter;

void call_real(const char* name, void* loop) {
  reinterpret_cast<void (*)(void*)>(::dlsym(RTLD_NEXT, name))(loop);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] void g_main_loop_run(void* loop) {
  if (before_waiting) before_waiting();
  call_real("g_main_loop_run", loop);
}

extern "C" [[gnu::visibility("default")]] void g_main_loop_quit(void* loop) {
  call_real("g_main_loop_quit", loop);
  if (after_waking_the_waiter) std::exchange(after_waking_the_waiter, nullptr)();
}

namespace gangway::libvirt {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Answers the requests of one client with zeros, but none for its host's name.
void serve_as_libvirtd(const File& listener) {
  constexpr uint32_t kGetHostname = 59, kReply = 1;
  struct Message {
    uint32_t length, program, version, procedure, type, serial, status;
    std::array<char, 1024> body;
  } message{};
  constexpr size_t kReplyBytes = offsetof(Message, body) + 16;
  const File client(::accept(listener.descriptor(), nullptr, nullptr));
  const auto receive = [&](void* into, size_t bytes) {
    return ::recv(client.descriptor(), into, bytes, MSG_WAITALL) == static_cast<ssize_t>(bytes);
  };
  while (receive(&message.length, 4) && receive(&message.program, ntohl(message.length) - 4)) {
    if (ntohl(message.procedure) == kGetHostname) continue;
    message.length = htonl(kReplyBytes);
    message.type = htonl(kReply);
    message.body = {};
    ::send(client.descriptor(), &message, kReplyBytes, MSG_NOSIGNAL);
  }
}

// The first call stands for a migration's Perform. Its thread is held where libvirt before 10.0
// loses a wake-up: it has looked for others' requests, and does not yet wait.
TEST(Connection, ACallIsSentWhileAnotherWaitsForItsAnswer) {
  std::signal(SIGPIPE, SIG_IGN);  // as in the daemon
  const Scratch scratch;
  const Path path = scratch / "socket";
  const File listener = guest::listen_at(path, SOCK_STREAM);
  ::fcntl(listener.descriptor(), F_SETFL, 0);
  const auto serving = std::async(std::launch::async, [&] { serve_as_libvirtd(listener); });
  Connection connection("qemu+unix:///system?socket=" + path.string());

  const auto is_held = std::make_shared<std::promise<void>>();
  const auto may_go_on = std::make_shared<std::promise<void>>();
  const auto perform = [is_held, may_go_on](virConnectPtr to) {
    before_waiting = [=, turn = 0]() mutable {
      if (++turn != 2) return;  // the first sends its request
      is_held->set_value();
      may_go_on->get_future().wait_for(2s);  // a later libvirt wakes it in another way
    };
    ::free(virConnectGetHostname(to));
  };
  const auto performing = std::async(std::launch::async, [&] {
    connection.call("saving its state", "a domain's UUID", 1min, perform);
  });
  EXPECT_EQ(is_held->get_future().wait_for(30s), std::future_status::ready);

  EXPECT_NO_THROW(connection.call("counting", "a domain's UUID", [may_go_on](virConnectPtr to) {
    after_waking_the_waiter = [may_go_on] { may_go_on->set_value(); };
    check(virConnectNumOfDomains(to));
  }));
  ::shutdown(connection.socket(), SHUT_RDWR);
}

TEST(Connection, AListThatHangsHoldsUpOnlyOtherLists) {
  Connection connection("test:///default");
  std::promise<void> release;
  const auto hang = [released = release.get_future().share()](virConnectPtr) { released.wait(); };
  const auto nothing = [](virConnectPtr) {};
  EXPECT_THAT([&] { connection.call("listing", "", 1ms, hang); },
              ThrowsMessage<Error>(HasSubstr("did not answer")));
  EXPECT_THAT([&] { connection.call("listing", "", nothing); },
              ThrowsMessage<Error>(HasSubstr("an earlier call")));
  EXPECT_NO_THROW(connection.call("resuming", "a domain's UUID", nothing));
  release.set_value();
}

}  // namespace
}  // namespace gangway::libvirt
