<!-- The subset of FIX 4.4 that a Vireo gateway speaks, in the format of QuickFIX. docs/reference/fix.md explains it. -->
<fix type="FIX" major="4" minor="4" servicepack="0">
  <header>
    <field name="BeginString" required="Y"/>
    <field name="BodyLength" required="Y"/>
    <field name="MsgType" required="Y"/>
    <field name="SenderCompID" required="Y"/>
    <field name="TargetCompID" required="Y"/>
    <field name="MsgSeqNum" required="Y"/>
    <field name="PossDupFlag" required="N"/>
    <field name="PossResend" required="N"/>
    <field name="SendingTime" required="Y"/>
    <field name="OrigSendingTime" required="N"/>
  </header>
  <trailer>
    <field name="CheckSum" required="Y"/>
  </trailer>
  <messages>
    <message name="Heartbeat" msgtype="0" msgcat="admin">
      <field name="TestReqID" required="N"/>
    </message>
    <message name="TestRequest" msgtype="1" msgcat="admin">
      <field name="TestReqID" required="Y"/>
    </message>
    <message name="ResendRequest" msgtype="2" msgcat="admin">
      <field name="BeginSeqNo" required="Y"/>
      <field name="EndSeqNo" required="Y"/>
    </message>
    <message name="Reject" msgtype="3" msgcat="admin">
      <field name="RefSeqNum" required="Y"/>
      <field name="RefTagID" required="N"/>
      <field name="RefMsgType" required="N"/>
      <field name="SessionRejectReason" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="SequenceReset" msgtype="4" msgcat="admin">
      <field name="GapFillFlag" required="N"/>
      <field name="NewSeqNo" required="Y"/>
    </message>
    <message name="Logout" msgtype="5" msgcat="admin">
      <field name="Text" required="N"/>
    </message>
    <message name="Logon" msgtype="A" msgcat="admin">
      <field name="EncryptMethod" required="Y"/>
      <field name="HeartBtInt" required="Y"/>
      <field name="ResetSeqNumFlag" required="N"/>
      <field name="Username" required="N"/>
      <field name="Password" required="N"/>
      <field name="ReplayTrades" required="N"/>
    </message>
    <message name="BusinessMessageReject" msgtype="j" msgcat="app">
      <field name="RefSeqNum" required="N"/>
      <field name="RefMsgType" required="Y"/>
      <field name="BusinessRejectRefID" required="N"/>
      <field name="BusinessRejectReason" required="Y"/>
      <field name="Text" required="N"/>
    </message>
    <message name="NewOrderSingle" msgtype="D" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <component name="Parties" required="N"/>
      <component name="Instrument" required="Y"/>
      <field name="Side" required="Y"/>
      <field name="OrderQty" required="Y"/>
      <field name="OrdType" required="Y"/>
      <field name="Price" required="N"/>
      <field name="PriceType" required="N"/>
      <field name="Currency" required="N"/>
      <field name="TimeInForce" required="N"/>
      <field name="ExpireTime" required="N"/>
      <field name="SettlType" required="N"/>
      <field name="SettlDate" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="Text" required="N"/>
      <field name="SettlementMode" required="N"/>
      <field name="QuoteID" required="N"/>
    </message>
    <message name="NewOrderMultileg" msgtype="AB" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <component name="Parties" required="N"/>
      <component name="Instrument" required="Y"/>
      <field name="Side" required="Y"/>
      <group name="NoLegs" required="Y">
        <component name="InstrumentLeg" required="N"/>
        <field name="LegQty" required="N"/>
        <field name="LegPrice" required="N"/>
        <field name="LegSettlType" required="N"/>
        <field name="LegSettlDate" required="N"/>
      </group>
      <field name="OrderQty" required="N"/>
      <field name="OrdType" required="Y"/>
      <field name="TimeInForce" required="N"/>
      <field name="ExpireTime" required="N"/>
      <group name="NoCurrencyValues" required="N">
        <field name="ValuedCurrency" required="N"/>
        <field name="CurrencyValue" required="N"/>
      </group>
      <field name="SettlType" required="N"/>
      <field name="SettlDate" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="Text" required="N"/>
      <field name="SettlementMode" required="N"/>
    </message>
    <message name="OrderCancelRequest" msgtype="F" msgcat="app">
      <field name="OrigClOrdID" required="Y"/>
      <field name="OrderID" required="N"/>
      <field name="ClOrdID" required="Y"/>
      <component name="Instrument" required="N"/>
      <field name="Side" required="N"/>
      <field name="OrderQty" required="N"/>
      <field name="TransactTime" required="N"/>
    </message>
    <message name="OrderCancelReject" msgtype="9" msgcat="app">
      <field name="OrderID" required="Y"/>
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="Y"/>
      <field name="OrdStatus" required="Y"/>
      <field name="CxlRejResponseTo" required="Y"/>
      <field name="CxlRejReason" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="OrderStatusRequest" msgtype="H" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="OrdStatusReqID" required="N"/>
      <component name="Instrument" required="Y"/>
      <field name="Side" required="Y"/>
    </message>
    <message name="ExecutionReport" msgtype="8" msgcat="app">
      <field name="OrderID" required="Y"/>
      <field name="ClOrdID" required="N"/>
      <field name="OrigClOrdID" required="N"/>
      <field name="OrdStatusReqID" required="N"/>
      <field name="ExecID" required="Y"/>
      <field name="ExecRefID" required="N"/>
      <field name="ExecType" required="Y"/>
      <field name="OrdStatus" required="Y"/>
      <field name="OrdRejReason" required="N"/>
      <component name="Parties" required="N"/>
      <component name="Instrument" required="Y"/>
      <field name="Side" required="Y"/>
      <field name="MultiLegReportingType" required="N"/>
      <field name="OrderQty" required="N"/>
      <field name="LastQty" required="N"/>
      <field name="LastPx" required="N"/>
      <field name="LeavesQty" required="Y"/>
      <field name="CumQty" required="Y"/>
      <field name="AvgPx" required="Y"/>
      <field name="TransactTime" required="Y"/>
      <component name="TradeAmounts" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="Confirmation" msgtype="AK" msgcat="app">
      <field name="ConfirmID" required="Y"/>
      <field name="ConfirmTransType" required="Y"/>
      <field name="ConfirmType" required="Y"/>
      <field name="ConfirmStatus" required="Y"/>
      <group name="NoOrders" required="Y">
        <field name="ClOrdID" required="N"/>
        <field name="OrderID" required="N"/>
      </group>
      <group name="NoUnderlyings" required="N">
        <field name="UnderlyingSymbol" required="N"/>
      </group>
      <group name="NoLegs" required="N">
        <component name="InstrumentLeg" required="N"/>
      </group>
      <group name="NoCapacities" required="Y">
        <field name="OrderCapacity" required="Y"/>
        <field name="OrderCapacityQty" required="Y"/>
      </group>
      <component name="Parties" required="N"/>
      <component name="Instrument" required="Y"/>
      <field name="Side" required="Y"/>
      <field name="AllocAccount" required="Y"/>
      <field name="AllocQty" required="Y"/>
      <field name="AvgPx" required="Y"/>
      <field name="TransactTime" required="Y"/>
      <component name="TradeAmounts" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="ConfirmationAck" msgtype="AU" msgcat="app">
      <field name="ConfirmID" required="Y"/>
      <field name="TradeDate" required="Y"/>
      <field name="TransactTime" required="Y"/>
      <field name="AffirmStatus" required="Y"/>
    </message>
    <message name="QuoteRequest" msgtype="R" msgcat="app">
      <field name="QuoteReqID" required="Y"/>
      <field name="ClOrdID" required="N"/>
      <group name="NoRelatedSym" required="Y">
        <component name="Instrument" required="Y"/>
        <field name="QuoteType" required="N"/>
        <field name="Side" required="N"/>
        <field name="OrderQty" required="N"/>
        <field name="SettlType" required="N"/>
        <field name="SettlDate" required="N"/>
        <field name="Currency" required="N"/>
        <group name="NoLegs" required="N">
          <component name="InstrumentLeg" required="N"/>
          <field name="LegQty" required="N"/>
        </group>
        <field name="ExpireTime" required="N"/>
        <component name="Parties" required="N"/>
      </group>
      <field name="Text" required="N"/>
    </message>
    <message name="Quote" msgtype="S" msgcat="app">
      <field name="QuoteReqID" required="Y"/>
      <field name="QuoteID" required="Y"/>
      <component name="Instrument" required="Y"/>
      <group name="NoLegs" required="N">
        <component name="InstrumentLeg" required="N"/>
        <field name="LegQty" required="N"/>
        <field name="LegPriceType" required="N"/>
        <field name="LegBidPx" required="N"/>
        <field name="LegOfferPx" required="N"/>
      </group>
      <field name="BidPx" required="N"/>
      <field name="OfferPx" required="N"/>
      <field name="BidSize" required="N"/>
      <field name="OfferSize" required="N"/>
      <field name="PriceType" required="N"/>
      <field name="ValidUntilTime" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="QuoteType" required="N"/>
      <component name="Parties" required="N"/>
      <field name="Side" required="N"/>
      <field name="OrderQty" required="N"/>
      <field name="Currency" required="N"/>
      <field name="SettlType" required="N"/>
      <field name="SettlDate" required="N"/>
    </message>
    <message name="QuoteRequestReject" msgtype="AG" msgcat="app">
      <field name="QuoteReqID" required="Y"/>
      <field name="QuoteRequestRejectReason" required="Y"/>
      <group name="NoRelatedSym" required="Y">
        <component name="Instrument" required="Y"/>
        <component name="Parties" required="N"/>
      </group>
      <field name="Text" required="N"/>
    </message>
    <message name="QuoteStatusReport" msgtype="AI" msgcat="app">
      <field name="QuoteReqID" required="N"/>
      <field name="QuoteID" required="Y"/>
      <component name="Instrument" required="Y"/>
      <field name="QuoteStatus" required="Y"/>
      <field name="Text" required="N"/>
    </message>
    <message name="QuoteResponse" msgtype="AJ" msgcat="app">
      <field name="QuoteRespID" required="Y"/>
      <field name="QuoteID" required="Y"/>
      <field name="QuoteRespType" required="Y"/>
      <field name="ClOrdID" required="Y"/>
      <field name="Text" required="N"/>
      <component name="Instrument" required="Y"/>
      <group name="NoLegs" required="N">
        <component name="InstrumentLeg" required="N"/>
        <field name="LegBidPx" required="N"/>
        <field name="LegOfferPx" required="N"/>
      </group>
      <field name="Price" required="N"/>
    </message>
  </messages>
  <components>
    <component name="Instrument">
      <field name="Symbol" required="Y"/>
      <field name="SecurityID" required="N"/>
      <field name="SecurityIDSource" required="N"/>
      <field name="SecurityType" required="N"/>
    </component>
    <component name="InstrumentLeg">
      <field name="LegSymbol" required="N"/>
      <field name="LegSecurityID" required="N"/>
      <field name="LegSecurityIDSource" required="N"/>
      <field name="LegSide" required="N"/>
      <field name="LegCurrency" required="N"/>
    </component>
    <component name="Parties">
      <group name="NoPartyIDs" required="N">
        <field name="PartyID" required="N"/>
        <field name="PartyIDSource" required="N"/>
        <field name="PartyRole" required="N"/>
      </group>
    </component>
    <component name="TradeAmounts">
      <field name="Currency" required="N"/>
      <field name="TradeDate" required="N"/>
      <field name="SettlType" required="N"/>
      <field name="SettlDate" required="N"/>
      <field name="PriceType" required="N"/>
      <field name="GrossTradeAmt" required="N"/>
      <field name="NumDaysInterest" required="N"/>
      <field name="AccruedInterestAmt" required="N"/>
      <field name="NetMoney" required="N"/>
      <field name="SettlCurrAmt" required="N"/>
      <field name="SettlCurrency" required="N"/>
    </component>
  </components>
  <fields>
    <field number="6" name="AvgPx" type="PRICE"/>
    <field number="7" name="BeginSeqNo" type="SEQNUM"/>
    <field number="8" name="BeginString" type="STRING"/>
    <field number="9" name="BodyLength" type="LENGTH"/>
    <field number="10" name="CheckSum" type="STRING"/>
    <field number="11" name="ClOrdID" type="STRING"/>
    <field number="14" name="CumQty" type="QTY"/>
    <field number="15" name="Currency" type="CURRENCY"/>
    <field number="16" name="EndSeqNo" type="SEQNUM"/>
    <field number="17" name="ExecID" type="STRING"/>
    <field number="19" name="ExecRefID" type="STRING"/>
    <field number="22" name="SecurityIDSource" type="STRING"/>
    <field number="31" name="LastPx" type="PRICE"/>
    <field number="32" name="LastQty" type="QTY"/>
    <field number="34" name="MsgSeqNum" type="SEQNUM"/>
    <field number="35" name="MsgType" type="STRING"/>
    <field number="36" name="NewSeqNo" type="SEQNUM"/>
    <field number="37" name="OrderID" type="STRING"/>
    <field number="38" name="OrderQty" type="QTY"/>
    <field number="39" name="OrdStatus" type="CHAR">
      <value enum="0" description="NEW"/>
      <value enum="2" description="FILLED"/>
      <value enum="4" description="CANCELED"/>
      <value enum="6" description="PENDING_CANCEL"/>
      <value enum="8" description="REJECTED"/>
      <value enum="9" description="SUSPENDED"/>
      <value enum="A" description="PENDING_NEW"/>
    </field>
    <field number="40" name="OrdType" type="CHAR">
      <value enum="1" description="MARKET"/>
      <value enum="2" description="LIMIT"/>
      <value enum="D" description="PREVIOUSLY_QUOTED"/>
    </field>
    <field number="41" name="OrigClOrdID" type="STRING"/>
    <field number="43" name="PossDupFlag" type="BOOLEAN"/>
    <field number="44" name="Price" type="PRICE"/>
    <field number="45" name="RefSeqNum" type="SEQNUM"/>
    <field number="48" name="SecurityID" type="STRING"/>
    <field number="49" name="SenderCompID" type="STRING"/>
    <field number="52" name="SendingTime" type="UTCTIMESTAMP"/>
    <field number="54" name="Side" type="CHAR"/>
    <field number="55" name="Symbol" type="STRING"/>
    <field number="56" name="TargetCompID" type="STRING"/>
    <field number="58" name="Text" type="STRING"/>
    <field number="59" name="TimeInForce" type="CHAR">
      <value enum="0" description="DAY"/>
      <value enum="3" description="IMMEDIATE_OR_CANCEL"/>
      <value enum="4" description="FILL_OR_KILL"/>
      <value enum="6" description="GOOD_TILL_DATE"/>
    </field>
    <field number="60" name="TransactTime" type="UTCTIMESTAMP"/>
    <field number="62" name="ValidUntilTime" type="UTCTIMESTAMP"/>
    <field number="63" name="SettlType" type="CHAR">
      <value enum="0" description="REGULAR"/>
      <value enum="1" description="CASH"/>
      <value enum="2" description="NEXT_DAY"/>
      <value enum="3" description="T_PLUS2"/>
      <value enum="4" description="T_PLUS3"/>
      <value enum="5" description="T_PLUS4"/>
      <value enum="6" description="FUTURE"/>
      <value enum="9" description="T_PLUS5"/>
    </field>
    <field number="64" name="SettlDate" type="LOCALMKTDATE"/>
    <field number="73" name="NoOrders" type="NUMINGROUP"/>
    <field number="75" name="TradeDate" type="LOCALMKTDATE"/>
    <field number="79" name="AllocAccount" type="STRING"/>
    <field number="80" name="AllocQty" type="QTY"/>
    <field number="97" name="PossResend" type="BOOLEAN"/>
    <field number="98" name="EncryptMethod" type="INT"/>
    <field number="102" name="CxlRejReason" type="INT"/>
    <field number="103" name="OrdRejReason" type="INT"/>
    <field number="108" name="HeartBtInt" type="INT"/>
    <field number="112" name="TestReqID" type="STRING"/>
    <field number="117" name="QuoteID" type="STRING"/>
    <field number="118" name="NetMoney" type="AMT"/>
    <field number="119" name="SettlCurrAmt" type="AMT"/>
    <field number="120" name="SettlCurrency" type="CURRENCY"/>
    <field number="122" name="OrigSendingTime" type="UTCTIMESTAMP"/>
    <field number="123" name="GapFillFlag" type="BOOLEAN"/>
    <field number="126" name="ExpireTime" type="UTCTIMESTAMP"/>
    <field number="131" name="QuoteReqID" type="STRING"/>
    <field number="132" name="BidPx" type="PRICE"/>
    <field number="133" name="OfferPx" type="PRICE"/>
    <field number="134" name="BidSize" type="QTY"/>
    <field number="135" name="OfferSize" type="QTY"/>
    <field number="141" name="ResetSeqNumFlag" type="BOOLEAN"/>
    <field number="146" name="NoRelatedSym" type="NUMINGROUP"/>
    <field number="150" name="ExecType" type="CHAR">
      <value enum="0" description="NEW"/>
      <value enum="4" description="CANCELED"/>
      <value enum="6" description="PENDING_CANCEL"/>
      <value enum="8" description="REJECTED"/>
      <value enum="F" description="TRADE"/>
      <value enum="H" description="TRADE_CANCEL"/>
      <value enum="I" description="ORDER_STATUS"/>
    </field>
    <field number="151" name="LeavesQty" type="QTY"/>
    <field number="157" name="NumDaysInterest" type="INT"/>
    <field number="159" name="AccruedInterestAmt" type="AMT"/>
    <field number="167" name="SecurityType" type="STRING"/>
    <field number="297" name="QuoteStatus" type="INT">
      <value enum="5" description="REJECTED"/>
      <value enum="9" description="QUOTE_NOT_FOUND"/>
    </field>
    <field number="311" name="UnderlyingSymbol" type="STRING"/>
    <field number="371" name="RefTagID" type="INT"/>
    <field number="372" name="RefMsgType" type="STRING"/>
    <field number="373" name="SessionRejectReason" type="INT"/>
    <field number="379" name="BusinessRejectRefID" type="STRING"/>
    <field number="380" name="BusinessRejectReason" type="INT"/>
    <field number="381" name="GrossTradeAmt" type="AMT"/>
    <field number="423" name="PriceType" type="INT"/>
    <field number="434" name="CxlRejResponseTo" type="CHAR"/>
    <field number="442" name="MultiLegReportingType" type="CHAR">
      <value enum="2" description="INDIVIDUAL_LEG_OF_A_MULTI_LEG_SECURITY"/>
      <value enum="3" description="MULTI_LEG_SECURITY"/>
    </field>
    <field number="447" name="PartyIDSource" type="CHAR"/>
    <field number="448" name="PartyID" type="STRING"/>
    <field number="452" name="PartyRole" type="INT"/>
    <field number="453" name="NoPartyIDs" type="NUMINGROUP"/>
    <field number="528" name="OrderCapacity" type="CHAR"/>
    <field number="537" name="QuoteType" type="INT"/>
    <field number="553" name="Username" type="STRING"/>
    <field number="554" name="Password" type="STRING"/>
    <field number="555" name="NoLegs" type="NUMINGROUP"/>
    <field number="556" name="LegCurrency" type="CURRENCY"/>
    <field number="566" name="LegPrice" type="PRICE"/>
    <field number="587" name="LegSettlType" type="CHAR"/>
    <field number="588" name="LegSettlDate" type="LOCALMKTDATE"/>
    <field number="600" name="LegSymbol" type="STRING"/>
    <field number="602" name="LegSecurityID" type="STRING"/>
    <field number="603" name="LegSecurityIDSource" type="STRING"/>
    <field number="624" name="LegSide" type="CHAR"/>
    <field number="658" name="QuoteRequestRejectReason" type="INT"/>
    <field number="664" name="ConfirmID" type="STRING"/>
    <field number="665" name="ConfirmStatus" type="INT"/>
    <field number="666" name="ConfirmTransType" type="INT"/>
    <field number="681" name="LegBidPx" type="PRICE"/>
    <field number="684" name="LegOfferPx" type="PRICE"/>
    <field number="686" name="LegPriceType" type="INT"/>
    <field number="687" name="LegQty" type="QTY"/>
    <field number="693" name="QuoteRespID" type="STRING"/>
    <field number="694" name="QuoteRespType" type="INT">
      <value enum="3" description="EXPIRED"/>
      <value enum="4" description="COVER"/>
      <value enum="5" description="DONE_AWAY"/>
    </field>
    <field number="711" name="NoUnderlyings" type="NUMINGROUP"/>
    <field number="773" name="ConfirmType" type="INT"/>
    <field number="790" name="OrdStatusReqID" type="STRING"/>
    <field number="862" name="NoCapacities" type="NUMINGROUP"/>
    <field number="863" name="OrderCapacityQty" type="QTY"/>
    <field number="940" name="AffirmStatus" type="INT"/>
    <field number="20001" name="SettlementMode" type="CHAR">
      <value enum="N" description="NETTED"/>
      <value enum="O" description="OPTIMISTIC"/>
      <value enum="P" description="PROVEN"/>
    </field>
    <field number="20002" name="ReplayTrades" type="BOOLEAN"/>
    <field number="20003" name="NoCurrencyValues" type="NUMINGROUP"/>
    <field number="20004" name="ValuedCurrency" type="CURRENCY"/>
    <field number="20005" name="CurrencyValue" type="FLOAT"/>
  </fields>
</fix>
