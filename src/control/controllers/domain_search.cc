#include "control/controllers/domain_search.h"

#include "ledger/rules/aliases.h"

namespace gangway::control {
namespace {

constexpr Duration kHostTimeout = 4s;
constexpr Duration kLeaderDelay = 1s;
constexpr Duration kResultLife = 2s;
constexpr size_t kMaxDomains = 1000;  // in one question

}  // namespace

const DomainSearch::Result* DomainSearch::find(const proto::GuestRecord& guest, Time since) {
  const std::string& uuid = guest.definition().libvirt().uuid();
  const Result& result = value_at(results_, uuid);
  if (result.answered && result.asked >= since && now() < result.ended + kResultLife)
    return &result;
  wanted_.insert(uuid);
  if (!std::exchange(is_searching_, true))
    cluster_.term.start("looking for domains", [this] { return search_for_wanted(); });
  return nullptr;
}

Task<> DomainSearch::search_for_wanted() {
  co_await sleep(1ms);  // the rest of this step's wishes go with the first
  while (!wanted_.empty() && !cluster_.term.over()) {
    std::vector<std::string> uuids(wanted_.begin(), wanted_.end());
    uuids.resize(std::min(uuids.size(), kMaxDomains));
    co_await try_await(search(uuids));
    for (const std::string& uuid : uuids) wanted_.erase(uuid);
  }
  is_searching_ = false;
}

Task<> DomainSearch::search(std::vector<std::string> uuids) {
  proto::AskLibvirt question;
  question.set_timeout_ms(kHostTimeout / 1ms);
  question.set_nonce(random_id());
  for (const std::string& uuid : uuids) question.add_uuids(ledger::alias_of(uuid));
  std::map<std::string, proto::AskLibvirt> questions;  // by rack
  for (const auto& [host, stored] : cluster_.ledger.hosts.all()) {
    if (!cluster_.libvirt.may_run_domains(host) || !cluster_.racks.live(host)) continue;
    questions.try_emplace(stored.record.rack(), question).first->second.add_hosts(host);
  }
  const auto answered = std::make_shared<Names>();
  const auto former_hosts = std::make_shared<std::map<std::string, uint64_t>>();
  std::vector<Result> results(uuids.size(),
                              {.asked = now(), .answered = answered, .former_hosts = former_hosts});
  const auto take = [&](const std::string& rack, const proto::LibvirtAnswers& reply) {
    for (proto::LibvirtAnswer answer : reply.answers()) {
      if (!answer.error().empty() || !has(questions[rack].hosts(), answer.host())) continue;
      const proto::HostRecord* host = cluster_.ledger.hosts.find(answer.host());
      if (host == nullptr || !ledger::check_answer(question, uuids, *host, answer)) continue;
      answered->insert(answer.host());
      for (const uint32_t index : answer.running()) {
        if (index < results.size()) results[index].running.insert(answer.host());
      }
      for (const uint32_t index : answer.guarded()) {
        if (index < results.size()) results[index].guarded.insert(answer.host());
      }
      for (const uint32_t index : answer.defined()) {
        if (index < results.size()) results[index].defined.insert(answer.host());
      }
      if (answer.former_hosts() != 0) (*former_hosts)[answer.host()] = answer.former_hosts();
    }
  };
  co_await cluster_.racks.ask_each<proto::LibvirtAnswers>("", questions,
                                                          kHostTimeout + kLeaderDelay, take);
  std::erase_if(results_, [](const auto& old) { return now() > old.second.ended + kResultLife; });
  for (size_t i = 0; i < uuids.size(); ++i) {
    results[i].ended = now();
    results_[uuids[i]] = std::move(results[i]);
  }
}

}  // namespace gangway::control
