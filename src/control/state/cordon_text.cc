#include "control/state/cordon_text.h"

#include "control/state/routes.h"

namespace gangway::control {
namespace {

constexpr size_t kMaxBytes = 200;  // a drain's record repeats it for each refused guest

}  // namespace

std::string why_cordoned(const Records& records, const std::string& place) {
  const Names hosts = records.hosts_at(place);
  const auto is_cordoned = [&](const std::string& host) { return records.cordoned(host); };
  if (hosts.empty() || !std::ranges::all_of(hosts, is_cordoned)) return "";
  Names cordons = hosts.contains(place) ? Names() : records.cordons_of_rack(place);
  const std::string& subject = cordons.empty() ? *hosts.begin() : place;
  if (cordons.empty()) cordons = records.cordons_of(subject);
  std::vector<std::string> holds;
  for (const std::string& cordon : cordons) {
    for (const proto::Hold& hold : records.place(cordon).holds()) {
      std::string& text =
          holds.emplace_back(" by " + (hold.owner().empty() ? "an administrator" : hold.owner()));
      if (cordon != subject) text += fmt::format(" (with {})", cordon);
      if (!hold.reason().empty()) text += ": " + hold.reason();
    }
  }
  return excerpt(fmt::format("{}{} is cordoned{}",
                             subject == place ? "" : "each host of " + place + " is cordoned; ",
                             subject, fmt::join(holds, ", and")),
                 kMaxBytes);
}

std::string why_destinations_are_cordoned(const Records& records, const proto::DrainRecord& drain) {
  std::vector<std::string> causes;
  for (const std::string& place : destinations_of(drain)) {
    if (std::string why = why_cordoned(records, place); !why.empty())
      causes.push_back(std::move(why));
  }
  if (causes.size() < 2) return causes.empty() ? "" : causes[0];
  return fmt::format("{} (and {} more)", causes[0], causes.size() - 1);
}

}  // namespace gangway::control
