#include "control/plan/need_answers.h"

#include "ledger/rules/domains.h"
#include "ledger/rules/questions.h"

namespace gangway::control {
namespace {

// A few needs side by side, such as /mnt/a and /mnt/b, are more likely to be separate storage.
constexpr size_t kLeastFamily = 8;

// "storage 7f /nfs/a" gives "storage /nfs". Empty if the need has no path.
std::string family_of(std::string_view need) {
  const size_t slash = need.find('/');
  if (slash == need.npos) return "";
  const size_t start = need.rfind(' ', slash) + 1;
  return fmt::format("{} {}", need.substr(0, need.find(' ')),
                     need.substr(start, need.rfind('/') - start));
}

}  // namespace

const Names& NeedAnswers::Need::doubted() const {
  static const Names& none = *new Names;
  return family != nullptr && family->needs >= kLeastFamily ? family->doubted : none;
}

const NeedAnswers::Needs& NeedAnswers::of(const proto::GuestDefinition& guest) {
  const auto [entry, is_new] = domains_.try_emplace(guest.name());
  Domain& domain = entry->second;
  if (domain.digest == guest.libvirt().digest()) return domain.needs;
  changes_ += !is_new;
  domain = {guest.libvirt().digest()};
  if (domain.digest == 0) return domain.needs;
  std::vector<std::string> texts = ledger::needs_to_ask(guest.libvirt());
  texts.push_back(ledger::need_of_name(guest.libvirt()));
  for (std::string& text : texts) {
    Need& need = needs_[text];
    domain.needs.push_back(&need);
    if (need.domains++ > 0) continue;
    if (const std::string family = family_of(text); !family.empty())
      ++(need.family = &families_[family])->needs;
    need.text = std::move(text);
  }
  return domain.needs;
}

bool NeedAnswers::note(Need& need, const std::string& host, std::string reason) {
  if (reason.empty()) {
    const bool was_in_doubt = need.doubted().contains(host);
    if (need.family != nullptr) {
      need.family->trusted.insert(host);
      need.family->doubted.erase(host);
    }
    need.met.insert(host);
    return need.unmet.erase(host) != 0 || was_in_doubt;
  }
  if (need.family != nullptr && !need.family->trusted.contains(host))
    need.family->doubted.insert(host);
  need.met.erase(host);
  return need.unmet.insert_or_assign(host, std::move(reason)).second;
}

void NeedAnswers::rule_out(const proto::GuestDefinition& guest, const std::string& host,
                           std::string reason) {
  of(guest);
  domains_[guest.name()].ruled_out[host] = std::move(reason);
}

NeedAnswers::Needs NeedAnswers::telling(const proto::GuestDefinition& guest) {
  Needs needs = of(guest), kept;
  std::ranges::stable_sort(needs, std::greater(), &Need::domains);
  size_t refusals = 0;
  for (const Need* need : needs) refusals += need->unmet.size();
  for (Need* need : needs) {
    const bool is_mostly_unasked = 2 * refusals < need->doubted().size();
    const auto is_accounted_for = [&](const auto& refusal) {
      return (is_mostly_unasked && need->doubted().contains(refusal.first)) ||
             std::ranges::any_of(kept,
                                 [&](Need* other) { return other->unmet.contains(refusal.first); });
    };
    if (!std::ranges::all_of(need->unmet, is_accounted_for)) kept.push_back(need);
  }
  return kept;
}

const std::string* NeedAnswers::refusal(const proto::GuestDefinition& guest, const Needs& needs,
                                        const std::string& host) {
  for (const Need* need : needs) {
    if (const auto found = need->unmet.find(host); found != need->unmet.end())
      return &found->second;
  }
  const auto& ruled_out = domains_[guest.name()].ruled_out;
  return ruled_out.contains(host) ? &ruled_out.at(host) : nullptr;
}

NeedAnswers::Key NeedAnswers::key_of(const proto::GuestDefinition& guest) {
  const Needs& needs = of(guest);
  const Domain& domain = domains_[guest.name()];
  if (needs.empty() || !domain.ruled_out.empty()) return {&domain};
  const Needs refused = telling(guest);
  Key key(refused.begin(), refused.end());
  for (const Need* need : needs) {
    if (!need->doubted().empty()) key.push_back(need->family);
  }
  return key;
}

}  // namespace gangway::control
