#include "dedup/index_client.h"

#include <numeric>

namespace gangway::dedup {
namespace {

constexpr size_t kMaxFingerprintsInRound = 16384;

}  // namespace

// One server's part of a round.
struct IndexClient::Part {
  std::string server;
  proto::Claim request;
  std::vector<uint32_t> which;  // indexes in the whole
  proto::Answers reply;         // what the answers refer to
  bool is_open = false;
};

struct IndexClient::Round {
  std::optional<HolderMiss> miss;  // if so, no other claim joins it
  std::vector<page::Fingerprint> fingerprints;

  uint64_t view = 0;
  std::vector<Part> parts;
  std::vector<std::optional<Answer>> answers;
  enum Stage { kAsking, kAwaitingLateServers, kOver } stage = kAsking;
  CondVar part_ended;
  CondVar advanced;
};

Task<> IndexClient::claim(std::span<const page::Fingerprint> fingerprints, const HolderMiss* miss,
                          const std::function<bool()>& abandoned, const OnAnswers& on_answers,
                          Priority priority) {
  const bool alone = miss != nullptr || priority == Priority::kUrgent;
  std::vector<uint32_t> unanswered(fingerprints.size());
  std::iota(unanswered.begin(), unanswered.end(), 0);
  for (;;) {
    if (peers_.view().hosts().empty()) throw Error(Error::kConflict, "the rack has no live hosts");
    const bool joins =
        !alone && forming_ && forming_->fingerprints.size() < kMaxFingerprintsInRound;
    const auto round = joins ? forming_ : std::make_shared<Round>();
    if (miss != nullptr) round->miss = {miss->holder, miss->view};
    const size_t first = round->fingerprints.size();
    const std::vector<uint32_t> asked = std::exchange(unanswered, {});
    for (const uint32_t i : asked) {
      round->fingerprints.push_back(fingerprints[i]);
      if (miss != nullptr) round->miss->generations.push_back(miss->generations[i]);
    }
    if (!joins && !alone) forming_ = round;
    if (!joins) spawn("claiming pages", run(round, priority));

    std::vector<bool> is_given(asked.size());
    for (auto seen = Round::kAsking; seen != Round::kOver; seen = round->stage) {
      co_await round->advanced.until([&] { return round->stage != seen; });
      if (round->view != peers_.view().id()) continue;
      std::vector<Answer> answers;
      answers.reserve(asked.size());
      for (size_t k = 0; k < asked.size(); ++k) {
        if (is_given[k] || !round->answers[first + k]) continue;
        answers.emplace_back(*round->answers[first + k]).index = asked[k];
        is_given[k] = true;
      }
      if (!answers.empty()) on_answers(answers, round->view);
    }
    for (size_t k = 0; k < asked.size(); ++k) {
      if (!is_given[k]) unanswered.push_back(asked[k]);
    }
    if (unanswered.empty()) co_return;
    if (abandoned()) throw Error(Error::kFailed, "gave up claiming pages");
    if (round->view == peers_.view().id()) co_await peers_.back_off();
  }
}

Task<> IndexClient::run(std::shared_ptr<Round> round, Priority priority) {
  Semaphore::Permit pass;
  if (priority != Priority::kUrgent) pass = co_await in_flight_.acquire();
  if (forming_ == round) forming_.reset();
  split(*round);
  TaskGroup servers;
  for (Part& part : round->parts) {
    if (part.which.empty()) continue;
    part.is_open = true;
    servers.start([&]() -> Task<> {
      co_await try_await(ask(part, *round));
      part.is_open = false;
      round->part_ended.notify();
    });
  }
  const auto is_awaited = [&](const Part& part) {
    return part.is_open && !peers_.is_late(part.server);
  };
  co_await round->part_ended.until([&] { return std::ranges::none_of(round->parts, is_awaited); },
                                   now() + RackPeers::kLateAfter);
  pass.reset();
  if (std::ranges::any_of(round->parts, &Part::is_open)) {
    round->stage = Round::kAwaitingLateServers;
    round->advanced.notify();
  }
  co_await servers.join();
  round->stage = Round::kOver;
  round->advanced.notify();
}

void IndexClient::split(Round& round) {
  round.view = peers_.view().id();
  round.answers.resize(round.fingerprints.size());
  const bool again = round.miss && round.miss->view == round.view;
  for (const auto& host : peers_.view().hosts()) {
    Part& part = round.parts.emplace_back(host.name());
    part.request.set_gang(gang_);
    part.request.set_view(round.view);
    if (again) part.request.set_failed_holder(round.miss->holder);
  }
  if (round.parts.empty()) return;
  for (uint32_t i = 0; i < round.fingerprints.size(); ++i) {
    Part& part = round.parts[peers_.server_of(shard_of(round.fingerprints[i]))];
    part.which.push_back(i);
    part.request.add_fingerprints(round.fingerprints[i]);
    if (again) part.request.add_generations(round.miss->generations[i]);
  }
}

Task<> IndexClient::ask(Part& part, Round& round) {
  if (own_server_ && part.server == peers_.own_name()) {
    part.reply = co_await peers_.call_here(own_server_(part.request));
  } else {
    part.reply = (co_await peers_.call<proto::Answers>(part.server, part.request)).body;
  }
  const auto is_valid = [&](uint32_t answer) {
    return answer == 0 || std::cmp_less((answer >> 16) - 1, part.reply.holders_size());
  };
  if (part.reply.answers_size() != part.request.fingerprints_size() ||
      !std::ranges::all_of(part.reply.answers(), is_valid)) {
    throw Error(Error::kInvalid, "{} answered another claim", part.server);
  }
  for (size_t i = 0; i < part.which.size(); ++i) {
    Answer& into = round.answers[part.which[i]].emplace();
    if (const uint32_t answer = part.reply.answers(i); answer != 0) {
      into.holder = part.reply.holders((answer >> 16) - 1);
      into.generation = static_cast<uint16_t>(answer);
    }
  }
}

}  // namespace gangway::dedup
