// An administrator's `gangway` command, as far as it sends requests. Coroutines that use it run on
// the administrators' own machine, which never fails.
#pragma once

#include <spdlog/spdlog.h>

#include "control/coordinator/coordinator.h"
#include "sim/cluster.h"

namespace gangway::sim {

void run_at_desk(std::function<Task<>()> body);
// The same, and runs the world until it has ended.
void finish_at_desk(std::function<Task<>()> job, std::string_view what);

// How many requests a living daemon is still working on, wanted or not.
size_t open_requests();

class Terminal {
 public:
  explicit Terminal(std::string administrator) : administrator_(std::move(administrator)) {}

  // Calls a method of a class such as control::RollApi. As the real client does, it repeats the
  // request until it has a reply or a refusal, which it throws. Some replies are lost on their way.
  // It throws Error::kUnknown once it is interrupted, and the coordinator may then still act.
  template <typename Api, typename Reply, typename Request, typename... Actor>
  Task<Reply> call(Task<Reply> (Api::*route)(Request, Actor...), Request request) {
    return ask<Reply>([=, name = administrator_](control::Coordinator& to) -> Task<Reply> {
      co_return co_await (Api(to).*route)(request, Actor(name)...);
    });
  }

  // The same for any question.
  template <typename Reply>
  Task<Reply> ask(std::function<Task<Reply>(control::Coordinator&)> question) {
    for (std::string lost_id;; co_await sleep(100ms)) {
      const auto reply = std::make_shared<Reply>();
      const Fate fate = co_await send([=](control::Coordinator& coordinator) -> Task<> {
        *reply = co_await question(coordinator);
      });
      if (fate == Fate::kUnanswered) continue;
      if constexpr (requires { reply->id(); }) {
        require(lost_id.empty() || lost_id == reply->id(),
                "an untrue answer: a request has started {}, and its repeat {}", lost_id,
                reply->id());
        lost_id = reply->id();
      }
      if (fate == Fate::kAnswered) co_return *reply;
    }
  }

  // For a method without a reply.
  template <typename Api, typename Request>
  Task<> order(Task<> (Api::*route)(Request, std::string), Request request) {
    const Order order = [=, name = administrator_](control::Coordinator& to) -> Task<> {
      co_await (Api(to).*route)(request, name);
    };
    while (co_await send(order) != Fate::kAnswered) co_await sleep(100ms);
  }

  template <typename... Args>
  void say(fmt::format_string<Args...> text, Args&&... args) const {
    spdlog::info("{}: {}", administrator_, fmt::format(text, std::forward<Args>(args)...));
  }

  const std::string& administrator() const { return administrator_; }
  Time interrupted_at = Time::max();  // by Ctrl-C
  uint64_t odds_of_loss = 0;          // of a reply; 0: never
  uint64_t odds_of_failure = 0;       // of a roll's command or check; likewise

  // When the latest try was sent, and how many QEMUs there had been by then.
  struct Asked {
    Time at;
    size_t qemus = 0;
  } asked;

 private:
  enum class Fate { kAnswered, kReplyLost, kUnanswered };
  Task<Fate> send(Order order);

  const std::string administrator_;
};

}  // namespace gangway::sim
