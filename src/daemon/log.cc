#include "daemon/log.h"

#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/names.h"
#include "base/units.h"

namespace gangway::daemon {
namespace {

class LineFormatter final : public spdlog::formatter {
 public:
  LineFormatter(bool json, std::string host) : json_(json), host_(std::move(host)) {}

  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& line) override {
    const auto since_epoch = entry.time.time_since_epoch();
    const std::string time =
        fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(since_epoch / 1s), since_epoch % 1s / 1ms);
    const std::string level = fmt::to_string(spdlog::level::to_string_view(entry.level));
    const std::string_view message(entry.payload.data(), entry.payload.size());
    if (json_) {
      Json fields{{"time", time}, {"level", level}, {"host", host_}, {"message", message}};
      fields.update(ids_in(message));
      fmt::format_to(std::back_inserter(line), "{}\n", print_json(fields));
    } else {
      fmt::format_to(std::back_inserter(line), "{} {:<7} {}\n", time, level,
                     printable(message, Newlines::kReplace));
    }
  }

  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<LineFormatter>(json_, host_);
  }

 private:
  bool json_;
  std::string host_;
};

}  // namespace

void start_logging(const LogSettings& settings, const std::string& host) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("gangwayd"));
  spdlog::set_formatter(std::make_unique<LineFormatter>(settings.json, host));
  spdlog::set_level(spdlog::level::from_str(settings.level));
}

Json ids_in(std::string_view message) {
  Json ids = Json::object();
  for (const auto word : absl::StrSplit(std::string(message), absl::ByAnyChar(" ,:;()"))) {
    const std::pair<std::string, std::string> pair = absl::StrSplit(word, '=');
    const auto& [key, value] = pair;
    if ((key == "drain" || key == "move" || key == "guest") && !value.empty()) {
      ids.emplace(key, value);
    }
  }
  return ids;
}

}  // namespace gangway::daemon
