#pragma once

#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "ca/authority.h"
#include "net/network.h"
#include "support/scratch.h"
#include "support/waiting.h"

namespace gangway {

// What is logged while this object lives. It is printed only if the test fails.
class CapturedLog {
 public:
  CapturedLog() {
    relay().set_sinks({sink_});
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
  // The logger's own list of sinks has no lock, and threads of an earlier test may still log.
  static spdlog::sinks::dist_sink_mt& relay() {
    static auto* const installed = [] {
      const auto sink = std::make_shared<spdlog::sinks::dist_sink_mt>();
      spdlog::default_logger()->sinks() = {sink};
      return sink.get();
    }();
    return *installed;
  }

  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> sink_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
};

// A certificate authority, and real TLS networks on a loopback address of their own.
class Loopback {
 public:
  static constexpr Duration kTimeout = 20s;  // a busy machine must not pass for a dead peer

  // It is listening already.
  net::Network& join(const net::Identity& holder, Duration failure_timeout = kTimeout) {
    auto& network = forever<net::Network>(credentials(holder), next_address(), failure_timeout);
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
  const ca::Authority authority_ = ca::Authority::create(scratch / "authority");
  const std::string ip_ =
      fmt::format("127.{}.{}.{}", 1 + random_id() % 250, random_id() % 250, 1 + random_id() % 250);
  int next_port_ = 21000;
};

}  // namespace gangway
