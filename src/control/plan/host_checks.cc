#include "control/plan/host_checks.h"

#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

// Longer than a host waits for its libvirtd or its storage, so that it can say which has failed.
constexpr Duration kTimeout = 25s;
// A host is late after this long, unless others have taken a good part of that too.
constexpr Duration kLeastPatience = 2s;
constexpr int kLateFactor = 3;
constexpr Duration kFirstRetry = 100ms;
constexpr Duration kHoldFirstMoves = 1s;
constexpr Duration kLeastRepeat = 3s;
constexpr Duration kRepeatPerHost = 2ms;  // so repeats are at most 500 questions a second

// Each path costs a host some lookups. Questions are sized to take about this long, so that slow
// storage yields its answers one domain after another, and none runs out of time.
constexpr Duration kQuestionLength = 1s;
constexpr size_t kFirstPaths = 8;
constexpr size_t kLeastPaths = 2;
// A host chooses its domains' needs, and so could make them many and costly.
constexpr size_t kMaxBytes = 16 * kKiB;
constexpr size_t kCostOfCpu = kKiB;  // libvirt takes milliseconds for one
constexpr size_t kMaxOthers = 65536;

// Each refusal has so many more hosts asked. That dies out where few hosts refuse, and soon reaches
// all where most do.
constexpr int kSpreadFactor = 4;

std::string summarise(const std::map<std::string_view, std::vector<std::string_view>>& by_reason) {
  constexpr size_t kMaxReasons = 3;
  std::vector<std::string> reasons;
  for (const auto& [reason, some] : by_reason) {
    if (reasons.size() == kMaxReasons) break;
    const std::string others =
        some.size() > 1 ? fmt::format(" (and {} more)", some.size() - 1) : "";
    reasons.push_back(fmt::format("{}{} {}", some[0], others, reason));
  }
  return fmt::format("no permitted host can run it: {}", fmt::join(reasons, "; "));
}

}  // namespace

const proto::GuestDefinition* HostChecks::domain_named(const std::string& guest) const {
  const proto::GuestRecord* record = cluster_.records.guest(guest);
  return record != nullptr && record->definition().has_libvirt() ? &record->definition() : nullptr;
}

HostChecks::Fit HostChecks::fit_of(const proto::GuestDefinition& domain,
                                   const std::vector<std::string>& hosts) {
  const NeedAnswers::Needs& needs = answers_.of(domain);
  const NeedAnswers::Needs telling = answers_.telling(domain);
  news_in_plan_ = news_;
  Fit fit;
  std::vector<std::string> ailing;  // they gave no list of their domains, and are a last resort
  std::map<std::string_view, std::vector<std::string_view>> by_reason;
  for (const std::string& host : hosts) {
    const auto is_in_doubt = [&](const Need* need) { return need->doubted().contains(host); };
    if (!cluster_.records.has_libvirt(host)) {
      fit.unable.push_back(host);
      by_reason["has no libvirt_uri in its configuration"].push_back(host);
    } else if (const std::string* reason = answers_.refusal(domain, telling, host)) {
      fit.unable.push_back(host);
      by_reason[*reason].push_back(host);
    } else if (needs.empty() || !cluster_.racks.live(host) || value_at(hosts_, host).is_late ||
               std::ranges::any_of(needs, is_in_doubt)) {
      fit.unsure.push_back(host);
      by_reason["has not said whether it could"].push_back(host);
    } else if (!cluster_.inventory.error(host).empty()) {
      ailing.push_back(host);
    }
  }
  if (fit.unable.size() + fit.unsure.size() + ailing.size() < hosts.size())
    fit.unsure.insert(fit.unsure.end(), ailing.begin(), ailing.end());
  if (!hosts.empty() && fit.unable.size() + fit.unsure.size() == hosts.size())
    fit.obstacle = summarise(by_reason);
  std::ranges::sort(fit.unable);
  std::ranges::sort(fit.unsure);
  return fit;
}

void HostChecks::begin_plan(std::vector<std::string> hosts) {
  permitted_ = std::move(hosts);
  std::ranges::sort(permitted_);
  for (const std::string& name : asking_) {
    hosts_[name].planned.clear();
    hosts_[name].in_planned.clear();
  }
  is_repeating_ = first_plan_ && now() >= next_repeat_;
  if (is_repeating_ || !first_plan_)
    next_repeat_ = now() + std::max<Duration>(kLeastRepeat, hosts_.size() * kRepeatPerHost);
  first_plan_ = first_plan_.value_or(now());
  repeated_.clear();
}

void HostChecks::note_placed(const std::string& guest, const std::string& name) {
  const proto::GuestDefinition* domain = domain_named(guest);
  if (domain == nullptr || answers_.refusal(*domain, answers_.of(*domain), name) != nullptr) return;
  for (Need* need : answers_.of(*domain)) {
    if (need->met.contains(name) || !hosts_[name].in_planned.insert(need).second) continue;
    hosts_[name].planned.push_back(need);
    start_asking(name);
  }
}

void HostChecks::note_unplaced(const std::string& guest) {
  const proto::GuestDefinition* domain = domain_named(guest);
  if (domain == nullptr || answers_.of(*domain).empty()) return;
  const NeedAnswers::Needs& needs = answers_.of(*domain);
  const NeedAnswers::Needs telling = answers_.telling(*domain);
  for (Need* need : needs) {
    if (!repeated_.insert(need).second || others_queued_ >= kMaxOthers) continue;
    for (const std::string& host : need->doubted()) {
      if (answers_.refusal(*domain, telling, host) == nullptr)
        enqueue(host, need, Purpose::kInDoubt);
    }
    if (!is_repeating_) continue;
    for (const auto& [host, reason] : need->unmet) enqueue(host, need, Purpose::kAgain);
  }
}

void HostChecks::ask_again(const std::string& guest, const std::string& host) {
  if (const proto::GuestDefinition* domain = domain_named(guest)) {
    for (Need* need : answers_.of(*domain)) enqueue(host, need, Purpose::kAgain);
  }
}

void HostChecks::rule_out(const std::string& guest, const std::string& host, std::string reason) {
  if (const proto::GuestDefinition* domain = domain_named(guest))
    answers_.rule_out(*domain, host, std::move(reason));
  ++news_;
}

bool HostChecks::accepts(const std::string& guest, const std::string& host) {
  const proto::GuestDefinition* domain = domain_named(guest);
  if (domain == nullptr) return true;
  const NeedAnswers::Needs& needs = answers_.of(*domain);
  if (std::ranges::all_of(needs, [&](const Need* need) { return need->met.contains(host); }))
    return !needs.empty() && ledger::why_it_must_stay(*domain).empty();
  note_placed(guest, host);
  return false;
}

bool HostChecks::may_start(const std::string& guest, const std::string& host) {
  has_released_ = has_released_ || (first_plan_ && news_ == news_in_plan_ && !is_asking()) ||
                  now() >= first_plan_.value_or(now()) + kHoldFirstMoves;
  return accepts(guest, host) && has_released_;
}

uint64_t HostChecks::news() {
  const Time long_ago = now() - std::max(kLeastPatience, kLateFactor * slow_answer_);
  for (const std::string& name : asking_) {
    Host& host = hosts_[name];
    news_ += std::exchange(host.is_late, host.asked < long_ago) != (host.asked < long_ago);
  }
  return news_ + answers_.changes();
}

bool HostChecks::awaits_prompt_answers() const {
  return std::ranges::any_of(asking_,
                             [&](const auto& name) { return awaits_prompt_answer_of(name); });
}

// ---- Asking

void HostChecks::enqueue(const std::string& name, Need* need, Purpose purpose) {
  if (others_queued_ >= kMaxOthers || !cluster_.racks.live(name) ||
      !cluster_.records.has_libvirt(name) ||
      !hosts_[name].in_others.emplace(need, purpose).second) {
    return;
  }
  hosts_[name].others.emplace_back(need, purpose);
  ++others_queued_;
  start_asking(name);
}

void HostChecks::start_asking(const std::string& host) {
  if (!asking_.insert(host).second) return;
  cluster_.term.start("asking " + host + " what it can run",
                      [self = shared_from_this(), host] { return self->keep_asking(host); });
}

std::vector<HostChecks::Need*> HostChecks::take_question(const std::string& name) {
  Host& host = hosts_[name];
  const size_t max_paths = host.paths_at_once == 0 ? kFirstPaths : host.paths_at_once;
  std::vector<Need*> needs;
  size_t paths = 0, bytes = 0;
  const auto has_room = [&] { return paths < max_paths && bytes < kMaxBytes; };
  const auto add = [&](Need* need) {
    needs.push_back(need);
    paths += need->family != nullptr;
    bytes += need->text.size() + (ledger::is_cpu(need->text) ? kCostOfCpu : 0);
  };
  for (; !host.planned.empty() && has_room(); host.planned.pop_front()) {
    host.in_planned.erase(host.planned.front());
    if (!host.planned.front()->is_answered_by(name)) add(host.planned.front());
  }
  if (!needs.empty()) return needs;
  for (; !host.others.empty() && has_room(); host.others.pop_front(), --others_queued_) {
    const auto [need, purpose] = host.others.front();
    host.in_others.erase(host.others.front());
    const bool is_open = !need->is_answered_by(name) &&
                         need->doubted().contains(name) == (purpose == Purpose::kInDoubt);
    if (is_open || purpose == Purpose::kAgain) add(need);
  }
  return needs;
}

Task<> HostChecks::keep_asking(std::string name) {
  Host& host = hosts_[name];
  co_await sleep(1ms);  // the rest of this step's questions go with the first
  for (Duration pause = kFirstRetry;
       !is_closed_ && !cluster_.term.over() && cluster_.racks.live(name);) {
    const std::vector<Need*> needs = take_question(name);
    if (needs.empty()) break;
    host.asked = std::min(host.asked, now());
    if (co_await ask(name, needs)) {
      host.asked = Time::max();
      continue;
    }
    host.paths_at_once = kLeastPaths;
    for (Need* need : needs) enqueue(name, need, Purpose::kAgain);
    co_await try_await(cluster_.term.until([&] { return is_closed_; }, pause));
    pause = std::min(2 * pause, kLeastRepeat);
  }
  news_ += host.is_late;
  others_queued_ -= host.others.size();
  host = {.paths_at_once = host.paths_at_once};
  asking_.erase(name);
  cluster_.term.wake();
}

Task<bool> HostChecks::ask(std::string name, std::vector<Need*> needs) {
  std::vector<std::string> texts;
  double paths = 0;
  for (const Need* need : needs) {
    texts.push_back(need->text);
    paths += need->family != nullptr;
  }
  const Time began = now();
  auto reasons = co_await cluster_.libvirt.ask_host(name, std::move(texts), kTimeout);
  if (!reasons) co_return false;
  const Duration took = std::max<Duration>(now() - began, 1ms);
  if (paths > 0)
    hosts_[name].paths_at_once = std::max<size_t>(kLeastPaths, paths * kQuestionLength / took);
  slow_answer_ = std::max<Duration>(took, slow_answer_ * 15 / 16);
  absorb(name, needs, std::move(*reasons));
  cluster_.term.wake();
  co_return true;
}

void HostChecks::absorb(const std::string& host, const std::vector<Need*>& asked,
                        std::vector<std::string> reasons) {
  // A host that lacks some storage fails many needs. The one that most domains share tells most.
  Need* surprise = nullptr;
  for (size_t i = 0; i < asked.size(); ++i) {
    Need* need = asked[i];
    const bool is_expected = need->unmet.contains(host) || need->doubted().contains(host);
    if (!reasons[i].empty() && !is_expected &&
        (surprise == nullptr || need->domains > surprise->domains)) {
      surprise = need;
    }
    news_ += NeedAnswers::note(*need, host, std::move(reasons[i]));
  }
  if (surprise != nullptr) spread(surprise, host);
}

// The hosts of a rack tend to be alike, and the next plan would try them first.
void HostChecks::spread(Need* need, const std::string& refuser) {
  const bool is_of_family = need->doubted().contains(refuser);
  Spread& spread = spreads_[is_of_family ? static_cast<const void*>(need->family) : need];
  const auto tell = [&](const std::string& host) {
    const bool is_new = spread.told.insert(host).second;
    if (is_new) enqueue(host, need, Purpose::kRefusedElsewhere);
    return is_new;
  };
  for (const std::string& host : cluster_.records.hosts_in(cluster_.records.rack_of(refuser))) {
    if (std::ranges::binary_search(permitted_, host)) tell(host);
  }
  for (int told = 0; told < kSpreadFactor && spread.next < permitted_.size(); ++spread.next)
    told += tell(permitted_[spread.next]);
}

}  // namespace gangway::control
