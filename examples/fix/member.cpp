// A FIX member on QuickFIX: a client, a dealer, or both.
//
//   g++ -std=c++14 -Wno-deprecated member.cpp -o member -lquickfix -lssl -lcrypto -pthread
//   ./member SETTINGS_FILE [SECURITY_ID=PRICE ...]
//
// It sends each line of its standard input, such as 35=H|11=A1|55=[N/A]|54=1, and prints each application message,
// Reject, Logon and Logout in the same notation. It quotes each PRICE, which is one number or BID/OFFER, for any date,
// and declines other instruments. It uses TLS if the settings have a CertificationAuthoritiesFile.

#define HAVE_SSL 1

#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/ThreadedSSLSocketInitiator.h>
#include <quickfix/ThreadedSocketInitiator.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <memory>
#include <string>

namespace field = FIX::FIELD;
using Prices = std::map<std::string, std::string>;

// Prices and amounts stay text throughout, since a double cannot hold them exactly.
class Member : public FIX::NullApplication {
 public:
  Member(std::string password, Prices prices) : password_(std::move(password)), prices_(std::move(prices)) {}

 private:
  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    if (getType(message) == FIX::MsgType_Reject) printMessage(message);
    if (getType(message) != FIX::MsgType_Logon) return;
    message.setField(field::Password, password_);
    // The gateway has no schedule, so it must be told when the engine's schedule has restarted the numbers.
    if (message.getHeader().getField(field::MsgSeqNum) == "1") message.setField(FIX::ResetSeqNumFlag(true));
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    if (getType(message) == FIX::MsgType_Reject || getType(message) == FIX::MsgType_Logout) printMessage(message);
  }

  void onLogon(const FIX::SessionID&) override { std::cout << "35=A|" << std::endl; }

  void fromApp(const FIX::Message& message, const FIX::SessionID& session) noexcept override {
    printMessage(message);
    if (getType(message) == FIX::MsgType_QuoteRequest) {
      FIX::Message answer = createAnswer(message);
      answer.setField(field::QuoteReqID, message.getField(field::QuoteReqID));
      FIX::Session::sendToTarget(answer, session);
    }
  }

  FIX::Message createAnswer(const FIX::Message& request) const {
    const FIX::FieldMap& subject = request.getGroupRef(1, field::NoRelatedSym);
    FIX::Message quote;
    quote.getHeader().setField(field::MsgType, FIX::MsgType_Quote);
    quote.setField(field::QuoteID, "Q" + request.getField(field::QuoteReqID).substr(0, 16));
    quote.setField(field::Symbol, subject.getField(field::Symbol));
    for (const int tag : {field::Currency, field::SettlType, field::SettlDate}) {
      if (subject.isSetField(tag)) quote.setField(tag, subject.getField(tag));
    }
    const size_t legCount = subject.groupCount(field::NoLegs);
    if (legCount == 0 && !addPrices(subject, field::SecurityID, field::BidPx, field::OfferPx, quote)) {
      return createDecline(subject);
    }
    for (size_t legNumber = 1; legNumber <= legCount; ++legNumber) {
      const FIX::FieldMap& requested = subject.getGroupRef(legNumber, field::NoLegs);
      FIX::Group leg(field::NoLegs, field::LegSymbol);
      leg.setField(field::LegSymbol, requested.getField(field::LegSymbol));
      if (!addPrices(requested, field::LegSecurityID, field::LegBidPx, field::LegOfferPx, leg)) {
        return createDecline(subject);
      }
      quote.addGroup(leg);
    }
    return quote;
  }

  // Returns false if there is no price for the instrument in `requested`.
  bool addPrices(const FIX::FieldMap& requested, int idTag, int bidTag, int offerTag, FIX::FieldMap& quote) const {
    const auto price = prices_.find(requested.getField(idTag));
    if (price == prices_.end()) return false;
    quote.setField(idTag, price->first);
    const size_t offset = price->second.find('/');
    quote.setField(bidTag, price->second.substr(0, offset));
    quote.setField(offerTag, offset == std::string::npos ? price->second : price->second.substr(offset + 1));
    return true;
  }

  static FIX::Message createDecline(const FIX::FieldMap& subject) {
    FIX::Message decline;
    decline.getHeader().setField(field::MsgType, FIX::MsgType_QuoteRequestReject);
    decline.setField(FIX::QuoteRequestRejectReason(FIX::QuoteRequestRejectReason_PASS));
    FIX::Group instrument(field::NoRelatedSym, field::Symbol);
    instrument.setField(field::Symbol, subject.getField(field::Symbol));
    decline.addGroup(instrument);
    return decline;
  }

  static std::string getType(const FIX::Message& message) { return message.getHeader().getField(field::MsgType); }

  static void printMessage(const FIX::Message& message) {
    std::string text = message.toString();
    std::replace(text.begin(), text.end(), '\x01', '|');
    std::cout << text << std::endl;
  }

  const std::string password_;
  const Prices prices_;
};

int main(int argumentCount, char** arguments) try {
  if (argumentCount < 2) throw std::invalid_argument("usage: member SETTINGS_FILE [SECURITY_ID=PRICE ...]");
  Prices prices;
  for (int index = 2; index < argumentCount; ++index) {
    const std::string argument = arguments[index];
    const size_t offset = argument.find('=');
    if (offset == std::string::npos) throw std::invalid_argument("expected SECURITY_ID=PRICE, got " + argument);
    prices[argument.substr(0, offset)] = argument.substr(offset + 1);
  }
  const FIX::SessionSettings settings(arguments[1]);
  if (settings.size() != 1) throw std::invalid_argument("the settings must have exactly one session");
  const FIX::SessionID session = *settings.getSessions().begin();
  const FIX::Dictionary& options = settings.get(session);
  const FIX::DataDictionary dictionary(options.getString(FIX::DATA_DICTIONARY));

  Member member(options.getString("Password"), prices);
  FIX::FileStoreFactory store(settings);
  // The threaded initiators reconnect within 1 s of a takeover's disconnection, and the others take up to 2 s.
  std::unique_ptr<FIX::Initiator> initiator;
  if (options.has(FIX::CERT_AUTH_FILE)) {
    initiator = std::make_unique<FIX::ThreadedSSLSocketInitiator>(member, store, settings);
  } else {
    initiator = std::make_unique<FIX::ThreadedSocketInitiator>(member, store, settings);
  }
  initiator->start();
  for (std::string line; std::getline(std::cin, line);) {
    std::string text = "8=FIX.4.4|9=0|" + line + "|10=000|";
    std::replace(text.begin(), text.end(), '|', '\x01');
    FIX::Message message(text, dictionary, false);
    FIX::Session::sendToTarget(message, session);
  }
  initiator->stop();
} catch (const std::exception& error) {
  std::cerr << error.what() << std::endl;
  return 1;
}
