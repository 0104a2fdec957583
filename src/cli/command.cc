#include "cli/command.h"

#include "base/names.h"

namespace gangway::cli {
namespace {

constexpr char kDefaultConfig[] = "/etc/gangway/client.toml";

}  // namespace

Client& Invocation::client() {
  if (client_) return *client_;
  if (config.empty() && !std::filesystem::exists(kDefaultConfig)) {
    throw Error(Error::kInvalid,
                "which cluster? Give --config FILE, set GANGWAY_CONFIG, or write {}",
                kDefaultConfig);
  }
  return client_.emplace(config.empty() ? kDefaultConfig : config, parse_duration(timeout));
}

void Invocation::show(const Json& result, std::string_view words) const {
  fmt::print("{}{}", json ? print_json(result, 2) : printable(words),
             json || !words.ends_with('\n') ? "\n" : "");
  std::fflush(stdout);
}

}  // namespace gangway::cli
