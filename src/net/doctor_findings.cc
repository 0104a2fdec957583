#include "net/doctor_findings.h"

#include <fmt/format.h>

namespace gangway::net {

proto::Finding warning(std::string topic, std::string text, std::string remedy) {
  proto::Finding finding;
  finding.set_topic(std::move(topic));
  finding.set_text(std::move(text));
  finding.set_remedy(std::move(remedy));
  return finding;
}

proto::Finding problem(std::string topic, std::string text, std::string remedy) {
  proto::Finding finding = warning(std::move(topic), std::move(text), std::move(remedy));
  finding.set_severity(proto::Finding::PROBLEM);
  return finding;
}

std::optional<proto::Finding> check_certificate(Credentials& credentials) {
  constexpr int64_t kWarningDays = 30;
  constexpr char kRemedy[] =
      "Run `gangway certs issue` again, and copy both files over the old ones. Restart nothing. "
      "If that date is an issuer's, replace the authority: see docs/certificates.md.";
  const int64_t days = (credentials.expiry_unix_seconds() - unix_ms() / 1000) / (24h / 1s);
  if (days >= kWarningDays) return std::nullopt;
  if (days < 1) return problem("certificate", "its certificate has less than a day left", kRemedy);
  return warning("certificate", fmt::format("its certificate expires within {} days", days + 1),
                 kRemedy);
}

}  // namespace gangway::net
