// What the commands that start a drain have in common: their options, and seeing it through.
#pragma once

#include "cli/command.h"

namespace gangway::cli {

constexpr Client::Waits kPlanning{.reply = 30s};

struct DrainOptions {
  std::optional<std::string> cap;
  std::optional<double> cpu;
  std::optional<std::string> max_pause;
  std::optional<std::string> deadline;
  std::string dedup = "rack";
  std::string compress = "auto";
  // "full" reads all memory in each pause, and so does not rely on the kernel's record of writes.
  // That gain was not measured. It is off because pauses grow with memory: with guests of 8 GiB the
  // median was 494 ms, not 30 (one run each), and the default limit refused 15 of the 32 guests of
  // `mixed-sizes`. Turn it on, with a longer --max-pause, if you do not trust that record on your
  // kernel. See journal/short-pause.md and journal/full-read.md.
  std::string verify = "auto";
  std::string reason;
  std::string report;
  bool dry_run = false;
  bool detach = false;
};

void add_limit_options(CLI::App* command, DrainOptions& options);  // those that a roll has too
void add_drain_options(CLI::App* command, DrainOptions& options);  // all of them
void add_place_options(CLI::App* command, std::vector<std::string>& places,
                       std::vector<std::string>& to);

double finite_cores(double cores);  // or it throws
api::DrainRequest request_for(const DrainOptions& options);

// It is opened before anything is started, so that a bad path is found while it costs nothing. An
// earlier report stays until there is a new one.
class ReportFile {
 public:
  explicit ReportFile(const std::string& path);  // empty if no report is wanted
  explicit operator bool() const { return !path_.empty(); }
  void write(const google::protobuf::Message& report) const;

 private:
  Path path_;
  File file_;
};

api::Report fetch_report(Client& client, const std::string& drain);
ExitStatus status_of(const api::Drain& drain);
ExitStatus status_of(const api::Plan& plan);

// Each prints the result, and sets the exit status.
void run_drain(Invocation& invocation, api::DrainRequest request, const DrainOptions& options);
void see_through(Invocation& invocation, api::Drain drain, const ReportFile& report);

}  // namespace gangway::cli
