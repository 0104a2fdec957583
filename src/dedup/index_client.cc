#include "dedup/index_client.h"

#include <numeric>

namespace gangway::dedup {
namespace {

constexpr size_t kMaxFingerprintsInRound = 16384;
// How long a pause waits for its last server, and for several, before it bypasses them. A bypass
// costs a message to every host (journal/bypass.md).
constexpr Duration kWaitForOneInPause = 10ms;
constexpr Duration kWaitForSeveralInPause = 40ms;

}  // namespace

// One server's part of a round.
struct IndexClient::Part {
  std::string server;
  proto::Claim request;
  std::vector<uint32_t> which;  // indexes in the whole
  proto::Answers reply;         // what the answers refer to
  proto::Witnessed witnessed;   // likewise
  bool is_open = false;
};

struct IndexClient::Round {
  std::optional<HolderMiss> miss;  // if so, no other claim joins it
  std::vector<page::Fingerprint> fingerprints;
  std::shared_ptr<const void> in_pause;

  uint64_t view = 0;
  std::vector<Part> parts;
  std::vector<std::optional<Answer>> answers;
  std::shared_ptr<Bypass::Attempt> bypass;
  std::vector<uint32_t> index_in_bypass;  // for the pages that had no answer as that began
  uint32_t releases = 0;                  // how often the claims were told to take their answers
  bool is_over = false;
  CondVar part_ended;
  CondVar released;

  void release() {
    ++releases;
    released.notify();
  }
  size_t open_parts() const { return std::ranges::count_if(parts, &Part::is_open); }
};

Task<> IndexClient::claim(std::span<const page::Fingerprint> fingerprints, const HolderMiss* miss,
                          const std::function<bool()>& abandoned, const OnAnswers& on_answers,
                          Priority priority, std::shared_ptr<const void> in_pause) {
  while (bypass_ != nullptr && !co_await bypass_->await_start(now() + RackPeers::kLateAfter)) {
    if (abandoned()) throw Error(Error::kFailed, "gave up claiming pages");
  }
  const bool alone = miss != nullptr || priority == Priority::kUrgent || in_pause;
  std::vector<uint32_t> unanswered(fingerprints.size());
  std::iota(unanswered.begin(), unanswered.end(), 0);
  for (;;) {
    if (peers_.view().hosts().empty()) throw Error(Error::kConflict, "the rack has no live hosts");
    const bool joins =
        !alone && forming_ && forming_->fingerprints.size() < kMaxFingerprintsInRound;
    const auto round = joins ? forming_ : std::make_shared<Round>();
    if (miss != nullptr) round->miss = {miss->holder, miss->view};
    round->in_pause = in_pause;
    const size_t first = round->fingerprints.size();
    const std::vector<uint32_t> asked = std::exchange(unanswered, {});
    for (const uint32_t i : asked) {
      round->fingerprints.push_back(fingerprints[i]);
      if (miss != nullptr) round->miss->generations.push_back(miss->generations[i]);
    }
    if (!joins && !alone) forming_ = round;
    if (!joins) spawn("claiming pages", run(round, priority));

    std::vector<bool> is_given(asked.size());
    size_t given = 0;
    for (uint32_t seen = 0; given < asked.size() && !(seen > 0 && round->is_over);) {
      co_await round->released.until([&] { return round->releases != seen; });
      seen = round->releases;
      if (round->view != peers_.view().id()) continue;
      std::vector<Answer> answers;
      answers.reserve(asked.size() - given);
      for (size_t k = 0; k < asked.size(); ++k) {
        const auto answer = is_given[k] ? std::nullopt : answer_of(*round, first + k);
        if (!answer) continue;
        answers.emplace_back(*answer).index = asked[k];
        is_given[k] = true;
      }
      given += answers.size();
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

// A promise counts until the moment at which the answer is acted on.
std::optional<Answer> IndexClient::answer_of(Round& round, uint32_t index) const {
  if (std::optional<Answer> answer = round.answers[index]) {
    if (bypass_ != nullptr && answer->holder.empty() && answer->rival.empty())
      answer->rival = bypass_->rival_for(round.fingerprints[index]);
    if (!answer->rival.empty() && answer->rival == peers_.own_name()) answer->rival = {};
    return answer;
  }
  const auto holder =
      round.bypass ? round.bypass->decide(round.index_in_bypass[index]) : std::nullopt;
  return holder ? std::optional(Answer{.holder = *holder}) : std::nullopt;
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
      if (round->bypass) round->release();
    });
  }
  const auto is_awaited = [&](const Part& part) {
    return part.is_open && !peers_.is_late(part.server);
  };
  const bool may_bypass = round->in_pause && bypass_ != nullptr && bypass_->is_in_use();
  const Time began = now();
  co_await round->part_ended.until(
      [&] { return std::ranges::none_of(round->parts, is_awaited); },
      began + (may_bypass ? kWaitForOneInPause : RackPeers::kLateAfter));
  pass.reset();
  if (round->open_parts() > 0) {
    round->release();
    if (may_bypass) co_await bypass_late_servers(round, began);
  }
  co_await servers.join();
  round->is_over = true;
  round->release();
}

Task<> IndexClient::bypass_late_servers(std::shared_ptr<Round> round, Time began) {
  co_await round->part_ended.until([&] { return round->open_parts() <= 1; },
                                   began + kWaitForSeveralInPause);
  if (round->open_parts() == 0 || round->view != peers_.view().id()) co_return;
  std::vector<page::Fingerprint> unanswered;
  for (size_t i = 0; i < round->answers.size(); ++i) {
    round->index_in_bypass.push_back(unanswered.size());
    if (!round->answers[i]) unanswered.push_back(round->fingerprints[i]);
  }
  round->bypass = bypass_->attempt(std::move(unanswered), [round] { round->release(); });
  round->release();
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
  const bool is_own = part.server == peers_.own_name();
  if (is_own && bypass_ != nullptr && bypass_->is_in_use()) {
    const auto& own = part.request.fingerprints();
    part.witnessed = co_await bypass_->tell_a_witness(
        {own.data(), part.which.size()},
        round.in_pause ? kWaitForOneInPause / 2 : RackPeers::kLateAfter);
  }
  if (own_server_ && is_own) {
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
  for (const auto& [i, host] : part.witnessed.promised_to()) {
    if (i < part.which.size()) round.answers[part.which[i]]->rival = host;
  }
}

}  // namespace gangway::dedup
