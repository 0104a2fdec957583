#include <absl/strings/str_replace.h>

#include "base/config_table.h"
#include "ca/authority.h"
#include "support/mock_openstack.h"
#include "support/waiting.h"

namespace gangway::nova {
namespace {

class NovaClient : public testing::Test {
 protected:
  MockOpenStack& with_tls(const std::string& address) {
    return forever<MockOpenStack>(
        authority_.issue({"api", net::Identity::Role::kViewer}, {address}));
  }
  static auto calling(const CloudSettings& settings) {
    return [settings] { result_of(forever<Cloud>(settings).services()); };
  }
  ConfigTable table(const std::string& text) {
    return ConfigTable::load(scratch_.write("nova.toml", text));
  }

  Scratch scratch_;
  const ca::Authority authority_ = ca::Authority::create(scratch_ / "pki");
  MockOpenStack& mock_ = forever<MockOpenStack>();
};

TEST_F(NovaClient, LogsInOnceAndAgainWhenItsTokenIsRefused) {
  mock_.instances["a"].server = {"h1", "ACTIVE"};
  Cloud cloud(mock_.settings(scratch_));
  EXPECT_EQ(result_of(cloud.server("a"))->host, "h1");
  EXPECT_FALSE(result_of(cloud.server("deleted")));
  EXPECT_EQ(mock_.logins, 1);
  mock_.token = "second";
  scratch_.write("password", mock_.password = "changed");
  result_of(cloud.migrate("a", "h2"));
  EXPECT_EQ(mock_.instances["a"].migrations.size(), 1);
  EXPECT_THAT([&] { result_of(cloud.migrate("a", "h2")); },
              Fails(Error::kConflict, "Nova answers 409: It is in a task."));
}

TEST_F(NovaClient, MarksItsRequestsForTheDriver) {
  mock_.instances["a"].server = {"h1", "ACTIVE"};
  Cloud cloud(mock_.settings(scratch_));
  result_of(cloud.migrate("a", "h2"));
  EXPECT_THAT(mock_.request_id, testing::MatchesRegex("req-67616e67-7761-8079-8000-[0-9a-f]{12}"));
}

TEST_F(NovaClient, ReadsEveryPageOfAHostsMigrations) {
  mock_.migrations_on_a_page = 2;
  Cloud cloud(mock_.settings(scratch_));
  for (int id = 1; id <= 5; ++id) {
    mock_.instances["a"].migrations.push_back({id, fmt::format("m{}", id), "h1", "completed"});
    EXPECT_EQ(result_of(cloud.migrations_from("h1")).size(), id);
  }
}

TEST_F(NovaClient, SaysThatACellIsDown) {
  mock_.instances["a"].server = {"h1", "ACTIVE"};
  mock_.services["h1"].is_up = true;
  Cloud cloud(mock_.settings(scratch_));
  result_of(cloud.require_cell_of("h1"));
  mock_.is_cell_down = true;
  EXPECT_THAT([&] { result_of(cloud.require_cell_of("h1")); },
              Fails(Error::kUnknown, "cell of h1"));
  EXPECT_THAT([&] { result_of(cloud.server("a")); }, Fails(Error::kUnknown, "cell of a"));
}

TEST_F(NovaClient, TakesATenantsNumberOfAnyLength) {
  mock_.groups.push_back({"many", "anti-affinity", 77});
  Cloud cloud(mock_.settings(scratch_));
  const std::string digits(400, '9');
  for (const std::string& number : {digits, digits.substr(0, 25), '"' + digits + '"'}) {
    mock_.rewrite = [=](auto text) { return absl::StrReplaceAll(text, {{"\"77\"", number}}); };
    EXPECT_EQ(result_of(cloud.server_groups()).at(0).max_on_host, INT32_MAX);
  }
}

// A parser that compares each key with all earlier ones would need over half an hour.
TEST_F(NovaClient, ReadsAnObjectWithAMillionKeys) {
  std::string keys;
  for (int i = 0; i < 1'000'000; ++i) keys += fmt::format(R"("{:07}":{{}},)", i);
  Cloud cloud(mock_.settings(scratch_));
  mock_.instances["a"].server = {"h1", "ACTIVE"};
  result_of(cloud.server("a"));  // logs in
  mock_.rewrite = [keys](auto text) { return "{" + keys + text.substr(1); };
  EXPECT_EQ(result_of(cloud.server("a"))->host, "h1");
}

TEST_F(NovaClient, CountsEachCallsBytesOnceForTheCap) {
  Cloud cloud(mock_.settings(scratch_));
  mock_.services["h1"].reason = std::string(100'000, 'x');
  HttpClient::take_traffic();
  result_of(cloud.services());
  EXPECT_GT(HttpClient::take_traffic().received, 100'000);
  result_of(cloud.disable("h1", std::string(50'000, 'x')));
  EXPECT_GT(HttpClient::take_traffic().sent, 50'000);
  EXPECT_EQ(HttpClient::take_traffic().sent, 0);
}

TEST_F(NovaClient, ALongReplyCrossesOnlyAsRoomIsGranted) {
  MockOpenStack& mock = with_tls("127.0.0.1");
  CloudSettings settings = mock.settings(scratch_);
  settings.ca_file = scratch_ / "pki/ca.pem";
  mock.services["h1"].reason = std::string(1'000'000, 'x');
  uint64_t total = 0, most_ahead = 0;
  HttpClient::take_traffic();
  HttpClient::pace_replies([&](uint64_t bytes) -> Task<> {
    total += bytes;
    most_ahead = std::max(most_ahead, bytes);
    co_await sleep(1ms);  // in which the server sends all that it may
  });
  EXPECT_NO_THROW(calling(settings)());
  HttpClient::pace_replies(nullptr);
  EXPECT_GT(total, 1'000'000);
  EXPECT_LT(most_ahead, 64 * kKiB);
  EXPECT_LT(HttpClient::take_traffic().received, 10'000);
}

TEST_F(NovaClient, LogsInWithAnApplicationCredential) {
  CloudSettings settings = mock_.settings(scratch_);
  settings.application_credential = "id";
  EXPECT_NO_THROW(calling(settings)());
  mock_.password = "another";
  EXPECT_THAT(calling(settings), Fails(Error::kFailed, "logging in at Keystone: it answers 401"));
}

TEST_F(NovaClient, SendsNoPasswordToAServerThatItCannotVerify) {
  MockOpenStack& right = with_tls("127.0.0.1");
  EXPECT_THAT(calling(right.settings(scratch_)), Fails(Error::kFailed, "check nova.ca_file"));
  MockOpenStack& other = with_tls("127.0.0.2");
  CloudSettings settings = other.settings(scratch_);
  settings.ca_file = scratch_ / "pki/ca.pem";
  EXPECT_THAT(calling(settings), Fails(Error::kFailed, "mismatch"));
  EXPECT_EQ(right.logins + other.logins, 0);

  settings.auth_url = right.url + "/identity/v3";
  EXPECT_NO_THROW(calling(settings)());
  right.catalog_url = mock_.url;
  EXPECT_THAT(calling(settings), Fails(Error::kFailed, "endpoint for compute has no TLS"));
}

TEST_F(NovaClient, DoesNotTakeAWrongEndpointForADeletedInstance) {
  mock_.catalog_url += "/elsewhere";
  CloudSettings settings = mock_.settings(scratch_);
  Cloud cloud(settings);
  EXPECT_THAT([&] { result_of(cloud.server("a")); }, Fails(Error::kFailed, "Nova answers 404"));
  settings.region = "two";
  EXPECT_THAT(calling(settings), Fails(Error::kFailed, "check nova.region"));
}

TEST_F(NovaClient, NamesEachWrongSetting) {
  scratch_.write("secret", "\xEF\xBB\xBF pass \r\n");
  scratch_.write("empty", "\n");
  const std::string good =
      "auth_url = 'HTTPS://[::1]:5000/v3/'\nuser = 'u'\nproject = 'p'\npassword_file = 'secret'\n";
  EXPECT_EQ(read_password(read_cloud_settings(table(good)).password_file), " pass ");
  for (const auto& [from, to, complaint] : std::vector<std::array<const char*, 3>>{
           {"HTTPS://", "", "auth_url: is not a URL"},
           {"//", "//me:secret@", "auth_url: is not a URL"},
           {"5000", "500000", "auth_url: is not a URL"},
           {"'secret'", "'empty'", "must have one line"},
           {"project = 'p'", "", "project: missing"},
           {"project", "application_credential", "user: does not go with"},
           {"user", "ca_file = 'secret'\nuser", "cannot be read as certificates"}}) {
    const std::string bad = absl::StrReplaceAll(good, {{from, to}});
    EXPECT_THAT([&] { read_cloud_settings(table(bad)); }, Fails(Error::kInvalid, complaint));
  }
}

TEST_F(NovaClient, IsolatesAProjectOnlyByItsId) {
  const auto read = [&](const std::string& project) {
    return read_host_settings(table("user = 'root'\nisolated_projects = ['" + project + "']"));
  };
  const std::string id = "43fb7ddfa7ec46198545b049f9467a55";
  EXPECT_TRUE(read("43FB7DDF-A7EC-4619-8545-B049F9467A55 ").isolates(id));
  EXPECT_TRUE(read("*").isolates(id));
  EXPECT_FALSE(read(std::string(32, '0')).isolates(id));
  EXPECT_THAT([&] { read("finance"); }, Fails(Error::kInvalid, "is not a project's id"));
}

}  // namespace
}  // namespace gangway::nova
