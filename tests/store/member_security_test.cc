// Who may reach each of a member's three ports.
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <csignal>
#include <fstream>

#include "baton/store_member.grpc.pb.h"
#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "security/authority.h"
#include "security/files.h"
#include "security/grpc.h"
#include "security/trust.h"
#include "store/database/snapshot.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace asio = boost::asio;
using security::Certificates;
using security::Role;

class MemberSecurityTest : public ::testing::Test {
 protected:
  MemberSecurityTest() { client_.await_store(); }

  // It trusts the store, whoever issued it.
  Certificates issue(Role role, std::chrono::days lifetime = security::kDefaultLifetime) const {
    Certificates issued = security::Authority::open(cluster_.certificates(), role).issue({role, "x"}, lifetime);
    issued.authority = security::load_certificates(cluster_.options().certificates).authority;
    return issued;
  }

  bool can_read(const std::shared_ptr<grpc::ChannelCredentials>& credentials) const {
    etcdserverpb::KV::Stub etcd{security::connect(address_.for_clients(), security::kStoreName, credentials)};
    etcdserverpb::RangeRequest request;
    request.set_key("a");
    grpc::ClientContext context;
    etcdserverpb::RangeResponse response;
    return etcd.Range(&context, request, &response).ok();
  }

  bool can_read(const Certificates& caller) const { return can_read(security::static_client_credentials(caller)); }

  bool can_reach_raft(const std::string& chain, const std::string& key) const {
    asio::io_context io;
    asio::ssl::context tls{asio::ssl::context::tls_client};
    tls.use_certificate_chain(asio::buffer(chain));
    tls.use_private_key(asio::buffer(key), asio::ssl::context::pem);
    asio::ssl::stream<asio::ip::tcp::socket> stream{io, tls};
    stream.next_layer().connect({asio::ip::make_address(address_.ip), address_.peer_port});
    boost::system::error_code error;
    std::string response;
    stream.handshake(asio::ssl::stream_base::client, error);
    if (!error) asio::write(stream, asio::buffer(std::string_view{"GET /members HTTP/1.0\r\n\r\n"}), error);
    if (!error) asio::read_until(stream, asio::dynamic_buffer(response), "\r\n", error);
    return response.starts_with("HTTP/1.0 200");
  }

  grpc::StatusCode ask_for_report(const Certificates& caller) const {
    member::Member::Stub supervisor{
        security::connect(address_.for_reports(), security::kStoreName, security::static_client_credentials(caller))};
    grpc::ClientContext context;
    member::Report report;
    return supervisor.GetReport(&context, {}, &report).error_code();
  }

  std::filesystem::path own_directory() const {
    return security::directory_of(cluster_.certificates(), {Role::kStore, address_.name});
  }

  Cluster cluster_{1};
  const member::Address& address_ = cluster_.address(0);
  Client client_{cluster_.options()};
};

TEST_F(MemberSecurityTest, OnlyTheStoresAuthorityOpensEtcd) {
  EXPECT_TRUE(can_read(issue(Role::kStoreClient)));
  for (const Role role : {Role::kViewer, Role::kOperator, Role::kHost, Role::kController}) {
    EXPECT_FALSE(can_read(issue(role))) << to_string(role);
  }
  EXPECT_FALSE(can_read(issue(Role::kStoreClient, std::chrono::days{-1})));
  EXPECT_FALSE(can_read(grpc::SslCredentials({issue(Role::kViewer).authority})));
  EXPECT_FALSE(can_read(grpc::InsecureChannelCredentials()));
}

TEST_F(MemberSecurityTest, AClientOfTheStoreCannotSpeakRaft) {
  const std::string member = security::issue_for_etcd(issue(Role::kStore), address_.ip, {});
  EXPECT_TRUE(can_reach_raft(member, member));
  const Certificates client = issue(Role::kStoreClient);
  EXPECT_FALSE(can_reach_raft(client.certificate, client.key));
  const std::string forged = security::issue_for_etcd(client, address_.ip, {});
  EXPECT_FALSE(can_reach_raft(forged, forged));
}

TEST_F(MemberSecurityTest, OnlyMembersGetReports) {
  EXPECT_EQ(ask_for_report(issue(Role::kStore)), grpc::StatusCode::OK);
  EXPECT_EQ(ask_for_report(issue(Role::kStoreClient)), grpc::StatusCode::PERMISSION_DENIED);
  EXPECT_EQ(ask_for_report(issue(Role::kOperator)), grpc::StatusCode::UNAVAILABLE);
}

TEST_F(MemberSecurityTest, ARevokedCertificateLosesItsConnectionsAndOpensNoPort) {
  const Certificates client = issue(Role::kStoreClient);
  const Certificates member = issue(Role::kStore);
  const std::string peer = security::issue_for_etcd(member, address_.ip, {});
  etcdserverpb::KV::Stub connected{
      security::connect(address_.for_clients(), security::kStoreName, security::static_client_credentials(client))};
  const auto still_reads = [&] {
    etcdserverpb::RangeRequest request;
    request.set_key("a");
    grpc::ClientContext context;
    etcdserverpb::RangeResponse response;
    return connected.Range(&context, request, &response).ok();
  };
  ASSERT_TRUE(still_reads());

  const auto line = [](const Certificates& each) {
    return "serial=" + security::summarize(each.certificate)->serial + "\n";
  };
  security::replace_file(own_directory() / "revoked", line(client) + line(member), security::kPublic);
  ASSERT_TRUE(client_.run_until([&] { return !still_reads(); }, 100ms));
  ASSERT_TRUE(client_.run_until([&] { return can_read(issue(Role::kStoreClient)); }, 100ms));
  EXPECT_FALSE(still_reads());
  EXPECT_FALSE(can_read(client));
  EXPECT_FALSE(can_read(member));
  EXPECT_FALSE(can_read(Certificates{member.authority, peer, peer}));
  EXPECT_FALSE(can_reach_raft(peer, peer));
  EXPECT_EQ(ask_for_report(member), grpc::StatusCode::PERMISSION_DENIED);

  const Certificates sound = issue(Role::kStore);
  const std::string sound_peer = security::issue_for_etcd(sound, address_.ip, {});
  EXPECT_TRUE(can_read(Certificates{sound.authority, sound_peer, sound_peer}));
  EXPECT_TRUE(can_reach_raft(sound_peer, sound_peer));
  EXPECT_EQ(ask_for_report(sound), grpc::StatusCode::OK);
}

TEST_F(MemberSecurityTest, AClientLeavesAMemberOnceItIsRevokedAndComesBackToItsSuccessor) {
  bool broke = false;
  client_.store.on_break([&] { broke = true; });
  const std::string serial = security::summarize(security::load_certificates(own_directory()).certificate)->serial;
  const std::filesystem::path list = cluster_.options().certificates / "revoked";
  security::replace_file(list, serial + "\n", security::kPublic);
  const auto is_answered = [&] { return client_.commit_all({{}})[0].kind != Outcome::Kind::kUnknown; };
  ASSERT_TRUE(client_.run_until([&] { return broke && !is_answered(); }));
  EXPECT_THROW(read_snapshot(cluster_.options(), cluster_.certificates(), 1s), NoAnswer);
  security::replace_file(list, "a slip of the keyboard\n", security::kPublic);
  EXPECT_FALSE(is_answered());

  security::issue_certificates(cluster_.certificates(), Role::kStore, {address_.name});
  EXPECT_TRUE(client_.run_until(is_answered));
}

TEST_F(MemberSecurityTest, EtcdPicksUpACertificateWhoseKeyCouldNotBeReadAtFirst) {
  const Certificates caller = issue(Role::kStoreClient);
  const Certificates expired = issue(Role::kStore, std::chrono::days{-1});
  // Mending the key in place, with its size and time, looks like no change. Nor does a chmod, which root cannot show.
  const std::filesystem::path key = own_directory() / security::kKeyFile;
  cluster_.signal(0, SIGSTOP);
  security::save_certificates(own_directory(), expired);
  const auto written_at = last_write_time(key);
  const auto rewrite = [&](const std::string& contents) {
    std::fstream{key, std::ios::in | std::ios::out} << contents;
    last_write_time(key, written_at);
  };
  rewrite(std::string(expired.key.size(), '?'));
  cluster_.signal(0, SIGCONT);
  client_.run_for(1s);
  cluster_.signal(0, SIGSTOP);
  rewrite(expired.key);
  cluster_.signal(0, SIGCONT);
  EXPECT_TRUE(client_.run_until([&] { return !can_read(caller); }, 100ms));
}

TEST_F(MemberSecurityTest, EtcdPicksUpAReplacedCertificate) {
  const Certificates caller = issue(Role::kStoreClient);
  security::issue_certificates(cluster_.certificates(), Role::kStore, {address_.name}, std::chrono::days{-1});
  EXPECT_TRUE(client_.run_until([&] { return !can_read(caller); }, 100ms));
  security::issue_certificates(cluster_.certificates(), Role::kStore, {address_.name});
  EXPECT_TRUE(client_.run_until([&] { return can_read(caller); }, 100ms));
}

class RevokedMemberTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.run_until([&] { return serves(0) && serves(1) && serves(2); }, 100ms));
    std::optional<size_t> leader;
    ASSERT_TRUE(client_.run_until([&] { return (leader = cluster_.leader()).has_value(); }));
    stolen_ = leader.value_or(0);
    first_ = (stolen_ + 1) % 3;
    second_ = (stolen_ + 2) % 3;
    serial_ = security::summarize(security::load_certificates(directory_of(stolen_)).certificate)->serial;
    client_.commit({.puts = {{"key", "value"}}});
  }

  std::filesystem::path directory_of(size_t member) const {
    return security::directory_of(cluster_.certificates(), {Role::kStore, cluster_.address(member).name});
  }

  bool serves(size_t member) const {
    return cluster_.leads(member).has_value() && !exists(cluster_.disk(member) / "settled-commit");
  }

  void revoke_on(size_t member) const {
    security::replace_file(directory_of(member) / "revoked", serial_ + "\n", security::kPublic);
  }

  // Its etcd has started with the list, and the store is down to two members.
  void await_revocation(size_t member) {
    const auto is_done = [&] {
      return exists(cluster_.disk(member) / "etcd.crl") && serves(member) && cluster_.count_listed(member) == 2;
    };
    ASSERT_TRUE(client_.run_until(is_done, 100ms));
    EXPECT_EQ(client_.commit({.reads = {{"key"}}}).entries.at(0).value, "value");
  }

  Cluster cluster_{3};
  Client client_{cluster_.options()};
  size_t stolen_ = 0;
  size_t first_ = 0;
  size_t second_ = 0;
  std::string serial_;
};

TEST_F(RevokedMemberTest, TheOthersServeWithoutItUntilItHasANewCertificate) {
  for (const size_t member : {first_, second_}) {
    revoke_on(member);
    ASSERT_NO_FATAL_FAILURE(await_revocation(member));
  }
  security::issue_certificates(cluster_.certificates(), Role::kStore, {cluster_.address(stolen_).name});
  EXPECT_TRUE(client_.run_until([&] { return serves(stolen_) && cluster_.count_listed(first_) == 3; }, 100ms));
}

TEST_F(RevokedMemberTest, AMemberThatJoinsRemovesItThoughItLeads) {
  cluster_.kill(first_);
  revoke_on(first_);
  cluster_.start(first_);
  await_revocation(first_);
}

// Stores of two, four and five, in which to remove the revoked members would make the quorum smaller.
class RevokedMembersTest : public ::testing::TestWithParam<size_t> {};

TEST_P(RevokedMembersTest, LoseTheirVotesUntilTheyHaveNewCertificates) {
  Cluster cluster{GetParam()};
  Client client{cluster.options()};
  const size_t sound = cluster.size() == 2 ? 1 : 3;
  const auto directory_of = [&](size_t member) {
    return security::directory_of(cluster.certificates(), {Role::kStore, cluster.address(member).name});
  };
  const auto await_all = [&](size_t begin, size_t end, const auto& holds) {
    const auto all_hold = [&] {
      size_t member = begin;
      while (member < end && holds(member)) ++member;
      return member == end;
    };
    return client.run_until(all_hold, 100ms);
  };
  const auto serves = [&](size_t member) {
    return cluster.leads(member).has_value() && !exists(cluster.disk(member) / "settled-commit");
  };
  ASSERT_TRUE(await_all(0, cluster.size(), serves));
  client.commit({.puts = {{"key", "value"}}});
  std::string serials;
  for (size_t member = sound; member < cluster.size(); ++member) {
    serials += security::summarize(security::load_certificates(directory_of(member)).certificate)->serial + "\n";
  }
  for (size_t member = 0; member < sound; ++member) {
    security::replace_file(directory_of(member) / "revoked", serials, security::kPublic);
  }

  // Their etcds end once they are removed. In a store of two, the sound member's does.
  Time answered_at = std::chrono::steady_clock::now();
  const auto has_left = [&](size_t member) {
    if (cluster.leads(member).has_value()) answered_at = std::chrono::steady_clock::now();
    // A restart for the revocation takes less.
    return std::chrono::steady_clock::now() > answered_at + 4s;
  };
  for (size_t member = sound; member < cluster.size(); ++member) {
    ASSERT_TRUE(client.run_until([&] { return has_left(sound == 1 ? 0 : member); }, 100ms));
  }
  if (sound > 1) {
    ASSERT_TRUE(await_all(0, sound, [&](size_t member) {
      return exists(cluster.disk(member) / "etcd.crl") && serves(member) && cluster.count_listed(member) == 4;
    }));
  }
  for (size_t member = sound; member < cluster.size(); ++member) {
    security::issue_certificates(cluster.certificates(), Role::kStore, {cluster.address(member).name});
  }
  ASSERT_TRUE(await_all(0, cluster.size(), serves));
  EXPECT_LE(cluster.count_listed(0), cluster.size() | 1);
  EXPECT_EQ(client.commit({.reads = {{"key"}}}).entries.at(0).value, "value");
}

INSTANTIATE_TEST_SUITE_P(Members, RevokedMembersTest, ::testing::Values(2, 4, 5));

}  // namespace
}  // namespace baton::store
