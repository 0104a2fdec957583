#include "control/fleet/libvirt_hosts.h"

#include "ledger/rules/answers.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/questions.h"

namespace gangway::control {
namespace {

// A libvirtd that has just started needs seconds to learn what its QEMU can do.
constexpr Duration kNeedsTimeout = 15s;
constexpr Duration kLeaderDelay = 1s;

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
      if (has(questions[rack].hosts(), answer.host()) &&
          ledger::is_answer_of(records_.ledger.hosts.find(answer.host()), questions[rack], answer))
        answers.push_back(std::move(answer));
    }
  };
  co_await racks_.ask_each<proto::LibvirtAnswers>("", questions, timeout + kLeaderDelay, take);
  co_return answers;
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

Task<std::map<std::string, std::string>> LibvirtHosts::find_unmovable(proto::DrainRecord drain) {
  proto::AskLibvirt question;
  question.set_list_unmovable(true);
  std::map<std::string, proto::LibvirtAnswer> answers;
  for (auto& answer : co_await ask(records_.sources_of(drain), question))
    answers[answer.host()] = answer;
  std::map<std::string, std::string> reasons;
  for (const std::string& name : records_.guests_in(drain)) {
    const proto::GuestRecord& guest = *records_.guest(name);
    if (!guest.definition().has_libvirt() || !racks_.live(guest.owner())) continue;
    const auto answer = answers.find(guest.owner());
    if (answer == answers.end() || !answer->second.error().empty()) {
      reasons[name] = kUnanswered;
      continue;
    }
    const auto& unmovable = answer->second.unmovable();
    const auto found = unmovable.find(guest.definition().libvirt().uuid());
    if (found != unmovable.end()) reasons[name] = excerpt(found->second);
  }
  co_return reasons;
}

}  // namespace gangway::control
