// Lets a host tell the coordinator's questions from those that its rack's leader has made up. Any
// host can become the leader, and the answers tell of a host's files and of its guests' pages.
//
// The coordinator signs a question for each host, with the `answer_key` of that host's record. A
// Question is a message with a field `signatures`, and without maps.
#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "proto/ledger.pb.h"

namespace gangway::ledger {

// As a Survey's `one_in`, it asks for no samples, but for the guests' pauses and present writes.
constexpr uint32_t kSecondLook = 1U << 31;

proto::Signatures sign_text(const std::string& text, const std::vector<std::string>& keys);

template <typename Question>
std::string text_of_question(Question question) {
  question.clear_signatures();
  return question.GetTypeName() + " " + question.SerializeAsString();
}

// For the coordinator, once the question is complete. A host answers it only once. Any thread.
template <typename Question>
void sign_question(Question& question, const std::vector<std::string>& keys) {
  *question.mutable_signatures() = sign_text(text_of_question(question), keys);
}

// A host's check of the questions that it is asked. One thread at a time.
class QuestionCheck {
 public:
  explicit QuestionCheck(std::string key) : key_(std::move(key)) {}

  // Throws Error::kDenied unless the question is signed for this host, and is new to it.
  template <typename Question>
  void require_signed(const Question& question) {
    require_signed(text_of_question(question), question.signatures());
  }

 private:
  void require_signed(const std::string& text, const proto::Signatures& signatures);

  const std::string key_;
  std::set<uint64_t> answered_;    // the nonces of the latest questions
  std::deque<uint64_t> in_order_;  // the same, the oldest first
};

// Whoever knows a domain's UUID can claim to have that domain. So the need that asks every host
// whether the domain's name is free has only a hash of the UUID.
std::string need_of_name(const proto::LibvirtDomain& domain);
// For a host: puts each of its own UUIDs in place of its hash, and "unknown" in place of any other.
void reveal_uuids(std::vector<std::string>& needs, const std::vector<std::string>& own);

}  // namespace gangway::ledger
