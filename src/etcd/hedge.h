#pragma once

#include "base/async.h"

namespace gangway::etcd {

// Sends a hedged request: it asks one of several equivalent servers, and also the next whenever one
// fails or is slow. The request must be safe to repeat. This object must outlive every request.
// Loop only.
class Hedge {
 public:
  Hedge(size_t servers, size_t first) : servers_(servers), preferred_(first) {}

  void prefer(size_t server) { preferred_ = server; }  // until another answers sooner
  size_t preferred() const { return preferred_; }      // the server that is asked first

  // `ask` is a function (size_t server, Time deadline) -> Task<Answer>. It may run on after this
  // has returned, so it must own what it uses. A refusal (Error::kInvalid, kNotFound, kDenied or
  // kCorrupt) is an answer too; with none by the timeout, throws Error::kUnknown.
  template <typename Answer, typename Ask>
  Task<Answer> ask(Duration slow, Duration timeout, Ask ask) {
    const Time deadline = now() + timeout;
    const auto race = std::make_shared<Race<Answer>>();
    const size_t first = preferred_;
    for (size_t tries = 0; !race->over() && now() < deadline; ++tries) {
      if (tries > 0 && tries % servers_ == 0) {
        // All are in trouble, and more requests would add to it.
        if (tries > servers_) slow = std::min(2 * slow, timeout);
        co_await race->news.until([&] { return race->over(); },
                                  std::min(deadline, now() + kRetryDelay));
        if (race->over()) break;
      }
      const size_t server = (first + tries) % servers_;
      const auto failed = std::make_shared<bool>(false);
      spawn("asking", run_in<Answer>(race, ask, server, deadline, failed));
      co_await race->news.until([&] { return race->over() || *failed; },
                                std::min(deadline, now() + slow));
    }
    if (race->refusal) throw Error(*race->refusal);
    if (!race->answer) throw Error(Error::kUnknown, "{}", race->last_error);
    if (race->winner != first) preferred_ = race->winner;
    co_return std::move(*race->answer);
  }

 private:
  static constexpr Duration kRetryDelay = 100ms;

  template <typename Answer>
  struct Race {
    std::optional<Answer> answer;
    std::optional<Error> refusal;
    size_t winner = 0;
    std::string last_error = "no answer in time";
    CondVar news;

    bool over() const { return answer || refusal; }
  };

  template <typename Answer, typename Ask>
  static Task<> run_in(std::shared_ptr<Race<Answer>> race, Ask ask, size_t server, Time deadline,
                       std::shared_ptr<bool> failed) {
    try {
      Answer answer = co_await ask(server, deadline);
      if (race->over()) co_return;
      race->answer = std::move(answer);
      race->winner = server;
    } catch (const Error& error) {
      const Error::Kind kind = error.kind();
      const bool refused = kind == Error::kInvalid || kind == Error::kNotFound ||
                           kind == Error::kDenied || kind == Error::kCorrupt;
      if (refused && !race->over()) race->refusal = error;
      race->last_error = error.what();
      *failed = true;
    }
    race->news.notify();
  }

  const size_t servers_;
  size_t preferred_;  // the last to win
};

}  // namespace gangway::etcd
