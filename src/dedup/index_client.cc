#include "dedup/index_client.h"

#include "proto/dedup.pb.h"

namespace gangway::dedup {
namespace {

constexpr size_t kMaxFingerprintsInRound = 16384;

}  // namespace

struct IndexClient::Round {
  const HolderMiss* miss = nullptr;  // if so, no other claim joins it
  std::vector<page::Fingerprint> fingerprints;

  uint64_t view = 0;
  std::vector<Answer> answers;
  std::deque<std::string> holders;  // what the answers refer to
  bool over = false;
  bool failed = false;
  CondVar ended;
};

// One server's part of a round.
struct IndexClient::Part {
  proto::Claim request;
  std::vector<uint32_t> which;  // indexes in the whole
};

Task<Claimed> IndexClient::claim(std::span<const page::Fingerprint> fingerprints,
                                 const HolderMiss* miss, const std::function<bool()>& abandoned,
                                 Priority priority) {
  const bool alone = miss != nullptr || priority == Priority::kUrgent;
  for (;;) {
    if (peers_.view().hosts().empty()) {
      throw Error(Error::kConflict, "the rack has no live hosts");
    }
    const bool joins =
        !alone && forming_ && forming_->fingerprints.size() < kMaxFingerprintsInRound;
    const auto round = joins ? forming_ : std::make_shared<Round>(miss);
    const size_t first = round->fingerprints.size();
    round->fingerprints.insert(round->fingerprints.end(), fingerprints.begin(), fingerprints.end());
    if (joins) {
      co_await round->ended.until([&] { return round->over; });
    } else {
      if (!alone) forming_ = round;
      co_await run(*round, priority);
    }

    const bool same_view = round->view == peers_.view().id();
    if (!round->failed && same_view) {
      co_return Claimed{std::span(round->answers).subspan(first, fingerprints.size()), round->view,
                        round};
    }
    if (abandoned()) throw Error(Error::kFailed, "gave up claiming pages");
    if (same_view) co_await peers_.back_off();
  }
}

Task<> IndexClient::run(Round& round, Priority priority) {
  Semaphore::Permit pass;
  if (priority != Priority::kUrgent) pass = co_await in_flight_.acquire();
  if (forming_.get() == &round) forming_.reset();
  round.failed = (co_await try_await(send(round))).has_value();
  round.over = true;
  round.ended.notify();
}

Task<> IndexClient::send(Round& round) {
  round.view = peers_.view().id();
  round.answers.resize(round.fingerprints.size());
  const HolderMiss* miss = round.miss;
  const bool again = miss != nullptr && miss->view == round.view;
  const auto& hosts = peers_.view().hosts();
  std::vector<Part> parts(hosts.size());
  for (uint32_t i = 0; i < round.fingerprints.size(); ++i) {
    Part& part = parts[peers_.server_of(shard_of(round.fingerprints[i]))];
    part.which.push_back(i);
    part.request.add_fingerprints(round.fingerprints[i]);
    if (again) part.request.add_generations(miss->generations[i]);
  }

  TaskGroup servers;
  for (size_t server = 0; server < parts.size(); ++server) {
    Part& part = parts[server];
    if (part.which.empty()) continue;
    part.request.set_gang(gang_);
    part.request.set_view(round.view);
    if (again) part.request.set_failed_holder(miss->holder);
    servers.start(ask(hosts[server].name(), part, round));
  }
  co_await servers.join();
}

Task<> IndexClient::ask(std::string server, const Part& part, Round& round) {
  const auto reply = (co_await peers_.call<proto::Answers>(server, part.request)).body;
  if (reply.answers_size() != part.request.fingerprints_size()) {
    throw Error(Error::kInvalid, "{} answered another claim", server);
  }
  const size_t first_holder = round.holders.size();
  round.holders.insert(round.holders.end(), reply.holders().begin(), reply.holders().end());
  for (size_t i = 0; i < part.which.size(); ++i) {
    if (const uint32_t answer = reply.answers(i); answer != 0) {
      round.answers[part.which[i]] = {round.holders.at(first_holder + (answer >> 16) - 1),
                                      static_cast<uint16_t>(answer)};
    }
  }
}

}  // namespace gangway::dedup
