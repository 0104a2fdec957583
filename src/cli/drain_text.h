// These functions describe a drain for a person: before, during and after it.
#pragma once

#include <string>

#include "proto/api.pb.h"

namespace gangway::cli {

std::string describe_plan(const api::Plan& plan);

std::string describe_gone(const google::protobuf::RepeatedPtrField<api::Straggler>& guests);
std::string describe_definitions(const google::protobuf::RepeatedPtrField<api::Straggler>& domains);
std::string cpu_limit_of(const api::Drain& drain);
std::string state_of(const api::Drain& drain);         // "running", "drained", ...
std::string headline(const api::Drain& drain);         // what it empties, and its limits
std::string progress_line(const api::Drain& drain);    // for a pipe
std::string progress_screen(const api::Drain& drain);  // for a terminal
// Ends with whether to switch off. Only a report has the figures that call for no action.
enum class Detail { kBrief, kReport };
std::string describe_outcome(const api::Drain& drain, Detail detail = Detail::kBrief);
std::string count_resent(const api::Drain& drain);      // "5 pages", or "at least 5 pages"
std::string describe_resends(const api::Drain& drain);  // their causes, and any doubt of the count
std::string describe_report(const api::Report& report);
std::string describe_drains(const api::DrainList& list);

}  // namespace gangway::cli
