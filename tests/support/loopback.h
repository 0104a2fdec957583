#pragma once

#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <source_location>

#include "net/authority.h"
#include "net/network.h"
#include "support/scratch.h"

namespace gangway {

// Whatever a coroutine may still refer to when its test has ended is never destroyed.
template <typename T, typename... Arguments>
T& forever(Arguments&&... arguments) {
  static auto* kept = new std::vector<T*>;
  return *kept->emplace_back(new T(std::forward<Arguments>(arguments)...));
}

// Runs the loop until the task ends, and returns what it returns.
template <typename T>
T result_of(Task<T> task) {
  if constexpr (std::is_void_v<T>) {
    run([&] { return std::move(task); });
  } else {
    std::optional<T> result;
    run([&]() -> Task<> { result.emplace(co_await std::move(task)); });
    return std::move(*result);
  }
}

// Runs the loop until the condition holds. The limit only turns a hang into a failure.
inline void run_until(const std::function<bool()>& condition,
                      std::source_location where = std::source_location::current()) {
  run([&]() -> Task<> {
    for (const Time deadline = now() + 90s; !condition(); co_await sleep(2ms)) {
      if (now() < deadline) continue;
      throw Error(Error::kFailed, "waited in vain at {}:{}", where.file_name(), where.line());
    }
  });
}

// What is logged while this object lives. It is printed only if the test fails.
class CapturedLog {
 public:
  CapturedLog() {
    spdlog::default_logger()->sinks() = {sink_};
    spdlog::set_level(spdlog::level::debug);
  }
  ~CapturedLog() {
    if (testing::Test::HasFailure()) std::cerr << text();
  }

  std::string text() const {
    std::string all;
    for (const std::string& line : sink_->last_formatted()) all += line;
    return all;
  }

 private:
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> sink_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
};

// A certificate authority, and real TLS networks on a loopback address of their own.
class Loopback {
 public:
  static constexpr Duration kPatience = 20s;  // a busy machine must not pass for a dead peer

  // It is listening already.
  net::Network& join(const net::Identity& holder, Duration patience = kPatience) {
    auto& network = forever<net::Network>(credentials(holder), next_address(), patience);
    network.listen();
    return network;
  }
  net::Credentials& credentials(const net::Identity& holder) {
    return forever<net::Credentials>(authority_.issue(holder));
  }
  std::string next_address() { return fmt::format("{}:{}", ip_, next_port_++); }

  const Scratch scratch;
  const CapturedLog log;

 private:
  const net::Authority authority_ = net::Authority::create(scratch / "authority");
  const std::string ip_ =
      fmt::format("127.{}.{}.{}", 1 + random_id() % 250, random_id() % 250, 1 + random_id() % 250);
  int next_port_ = 21000;
};

}  // namespace gangway
