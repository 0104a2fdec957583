#include "control/libvirt_hosts.h"

#include <ranges>

#include "ledger/rules/domains.h"
#include "ledger/rules/questions.h"

namespace gangway::control {
namespace {

// A libvirtd that has just started needs seconds to learn what its QEMU can do.
constexpr Duration kNeedsTimeout = 15s;
constexpr Duration kLeaderDelay = 1s;
constexpr Duration kKeepFor = 5min;
constexpr size_t kMaxNeedBytes = 256 * kKiB;  // in one question

}  // namespace

Task<std::vector<proto::LibvirtAnswer>> LibvirtHosts::ask(const Names& hosts,
                                                          proto::AskLibvirt question) {
  const Duration timeout = question.timeout_ms() > 0 ? question.timeout_ms() * 1ms : kNeedsTimeout;
  question.set_timeout_ms(timeout / 1ms);
  std::map<std::string, proto::AskLibvirt> questions;  // by rack
  for (const std::string& host : hosts) {
    if (!records_.has_libvirt(host) || !racks_.live(host)) continue;
    questions.try_emplace(records_.rack_of(host), question).first->second.add_hosts(host);
  }
  for (auto& [rack, own] : questions)
    ledger::sign_question(own, records_.answer_keys({own.hosts().begin(), own.hosts().end()}));
  std::vector<proto::LibvirtAnswer> answers;
  const auto take = [&](const std::string& rack, proto::LibvirtAnswers reply) {
    for (proto::LibvirtAnswer& answer : *reply.mutable_answers()) {
      if (has(questions[rack].hosts(), answer.host())) answers.push_back(std::move(answer));
    }
  };
  co_await racks_.ask_each<proto::LibvirtAnswers>("asking the libvirts", questions,
                                                  timeout + kLeaderDelay, take);
  co_return answers;
}

Task<> LibvirtHosts::ask_about(std::vector<std::string> guests) {
  while (!guests.empty() && !term_.over()) {
    proto::AskLibvirt question;
    absl::flat_hash_map<std::string, uint32_t> numbers;
    std::vector<std::tuple<std::string, Known, std::vector<uint32_t>>> asked;
    for (size_t bytes = 0; !guests.empty() && bytes < kMaxNeedBytes; guests.pop_back()) {
      const proto::GuestRecord* guest = records_.guest(guests.back());
      if (guest == nullptr || !guest->definition().has_libvirt()) continue;
      const proto::LibvirtDomain& domain = guest->definition().libvirt();
      if (domain.digest() == 0) continue;  // it has just moved, and its host has yet to describe it
      std::vector<std::string> needs = ledger::needs_to_ask(domain);
      needs.push_back(ledger::need_of_name(domain));
      auto& [name, known, own] =
          asked.emplace_back(guests.back(), Known{domain.digest(), now()}, std::vector<uint32_t>());
      for (const std::string& need : needs) {
        const auto [entry, is_new] = numbers.try_emplace(need, numbers.size());
        own.push_back(entry->second);
        if (!is_new) continue;
        question.add_needs(need);
        bytes += need.size();
      }
    }
    if (asked.empty()) break;

    const auto names = std::views::keys(records_.ledger.hosts.all());
    const auto answered = std::make_shared<Names>();
    std::vector<std::shared_ptr<Lacking>> lacking(numbers.size());
    for (const auto& answer : co_await ask(Names(names.begin(), names.end()), question)) {
      if (!answer.error().empty()) continue;
      answered->insert(answer.host());
      for (const auto& [need, reason] : answer.lacks()) {
        if (need >= lacking.size()) continue;
        if (!lacking[need]) lacking[need] = std::make_shared<Lacking>();
        (*lacking[need])[answer.host()] = excerpt(reason);
      }
    }
    absl::erase_if(known_, [](const auto& entry) { return now() > entry.second.asked + kKeepFor; });
    for (auto& [name, known, own] : asked) {
      known.answered = answered;
      for (const uint32_t need : own) {
        if (lacking[need]) known.lacking.push_back(lacking[need]);
      }
      known_[name] = std::move(known);
    }
    ++rounds_;
    term_.wake();
  }
}

Task<std::optional<std::vector<std::string>>> LibvirtHosts::ask_host(std::string host,
                                                                     std::vector<std::string> needs,
                                                                     Duration timeout) {
  proto::AskLibvirt question;
  question.mutable_needs()->Add(needs.begin(), needs.end());
  question.set_timeout_ms(timeout / 1ms);
  const Names hosts{host};
  const auto answers = co_await ask(hosts, question);
  if (answers.empty() || !answers[0].error().empty()) co_return std::nullopt;
  std::vector<std::string> texts(needs.size());
  for (const auto& [need, text] : answers[0].lacks()) {
    if (need < texts.size()) texts[need] = excerpt(text);
  }
  co_return texts;
}

void LibvirtHosts::rule_out(const std::string& guest, const std::string& host, std::string reason) {
  const auto known = known_.find(guest);
  if (known == known_.end()) return;
  known->second.lacking.push_back(std::make_shared<Lacking>(Lacking{{host, std::move(reason)}}));
}

void LibvirtHosts::want(const std::string& guest, Time since) {
  const proto::GuestRecord* record = records_.guest(guest);
  if (record == nullptr || !record->definition().has_libvirt() || asking_.contains(guest)) return;
  if (knows(record->definition()) && known_.at(guest).asked >= since) return;
  wanted_.insert(guest);
  if (!std::exchange(is_asking_, true)) {
    term_.start("asking hosts what they can run", [this] { return ask_for_wanted(); });
  }
}

// Takes the next guests to ask about. A host chooses its domains' needs, so each owner gets only a
// part of a turn, and cannot keep the others' domains waiting.
Names LibvirtHosts::take_turn() {
  constexpr size_t kBytesEach = 16 * kKiB;
  constexpr size_t kCostOfCpu = kKiB;   // libvirt takes milliseconds for one
  std::map<std::string, size_t> spent;  // by owner
  std::set<std::string_view> needs;
  Names turn;
  std::erase_if(wanted_, [&](const std::string& name) {
    const proto::GuestRecord* guest = records_.guest(name);
    if (guest == nullptr) return true;
    size_t& bytes = spent[guest->owner()];
    if (bytes >= kBytesEach) return false;
    for (const std::string& need : guest->definition().libvirt().needs()) {
      if (needs.insert(need).second) bytes += need.size() + (ledger::is_cpu(need) ? kCostOfCpu : 0);
    }
    return turn.insert(name).second;
  });
  return turn;
}

Task<> LibvirtHosts::ask_for_wanted() {
  co_await sleep(1ms);  // the rest of this step's wishes go with the first
  while (!wanted_.empty() && !term_.over()) {
    asking_ = take_turn();
    co_await try_await(ask_about({asking_.begin(), asking_.end()}));
    asking_.clear();
  }
  is_asking_ = false;
}

bool LibvirtHosts::knows(const proto::GuestDefinition& guest) const {
  const Known& known = value_at(known_, guest.name());
  return !guest.has_libvirt() || (known.answered && known.digest == guest.libvirt().digest());
}

LibvirtHosts::Verdict LibvirtHosts::judge(const proto::GuestDefinition& guest,
                                          const std::string& host) const {
  if (!guest.has_libvirt()) return {};
  const Known& known = value_at(known_, guest.name());
  if (!knows(guest) || !known.answered->contains(host)) {
    return records_.has_libvirt(host)
               ? Verdict{Verdict::kUnknown}
               : Verdict{Verdict::kCannot, "has no libvirt_uri in its configuration"};
  }
  for (const auto& lacking : known.lacking) {
    const auto found = lacking->find(host);
    if (found != lacking->end()) return {Verdict::kCannot, found->second};
  }
  return {};
}

LibvirtHosts::Obstacle LibvirtHosts::why_none_can_run(const proto::GuestDefinition& guest,
                                                      const std::vector<std::string>& hosts) const {
  constexpr size_t kMaxReasons = 3;
  if (!guest.has_libvirt()) return {};
  if (std::string reason = ledger::why_it_must_stay(guest); !reason.empty()) return {reason};
  std::map<std::string_view, std::vector<std::string_view>> hosts_by_reason;
  bool may_pass = false;
  for (const std::string& host : hosts) {
    const Verdict verdict = judge(guest, host);
    if (verdict.answer == Verdict::kCan) return {};
    const bool is_unknown = verdict.answer == Verdict::kUnknown;
    may_pass |= is_unknown;
    hosts_by_reason[is_unknown ? "has not said whether it could" : verdict.reason].push_back(host);
  }
  std::vector<std::string> reasons;
  for (const auto& [reason, some] : hosts_by_reason) {
    if (reasons.size() == kMaxReasons) break;
    const std::string others =
        some.size() > 1 ? fmt::format(" (like {} more)", some.size() - 1) : "";
    reasons.push_back(fmt::format("{}{} {}", some[0], others, reason));
  }
  if (reasons.empty()) return {};
  return {fmt::format("no permitted host can run it: {}", fmt::join(reasons, "; ")), may_pass};
}

Task<std::map<std::string, std::string>> LibvirtHosts::find_unmovable(proto::DrainRecord drain) {
  proto::AskLibvirt question;
  question.set_list_unmovable(true);
  std::map<std::string, proto::LibvirtAnswer> answers;
  for (auto& answer : co_await ask(records_.hosts_in(drain), question))
    answers[answer.host()] = answer;
  std::map<std::string, std::string> reasons;
  for (const std::string& name : records_.guests_in(drain)) {
    const proto::GuestRecord& guest = *records_.guest(name);
    if (!guest.definition().has_libvirt() || !racks_.live(guest.owner())) continue;
    const auto answer = answers.find(guest.owner());
    if (answer == answers.end() || !answer->second.error().empty()) {
      reasons[name] = "its host has not said whether it can be moved";
      continue;
    }
    const proto::LibvirtDomain& domain = guest.definition().libvirt();
    for (const std::string& own : {domain.name(), ledger::unique_name(domain)}) {
      if (answer->second.unmovable().contains(own))
        reasons[name] = excerpt(answer->second.unmovable().at(own));
    }
  }
  co_return reasons;
}

}  // namespace gangway::control
