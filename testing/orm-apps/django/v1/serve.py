"""Answers the requests of FrameworksIT, one JSON line each. OrmApplication.Action describes them.

A release consists of the files of its own directory, copied over those of the earlier versions.
"""

import json
import os
import sys
import traceback

import django
from django.core.management import call_command
from django.db import transaction
from django.db.models import Count, F, Sum

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
django.setup()

from shop.models import CUSTOMER, TOTAL, Line, Order, convert_to_cents, convert_to_total

loaded_orders = {}


def assign_amounts(order, row):
    setattr(order, TOTAL, convert_to_total(row["cents"]))
    order.quantity = row["quantity"]
    return order


def build_order(row):
    order = Order(id=row["id"] or None, **{CUSTOMER: row["customer"]})
    if hasattr(order, "currency"):
        order.currency = row["currency"]
    return assign_amounts(order, row)


def describe_order(order):
    return {
        "id": order.id,
        "customer": getattr(order, CUSTOMER),
        "cents": convert_to_cents(getattr(order, TOTAL)),
        "quantity": order.quantity,
        "currency": getattr(order, "currency", None),
    }


def run_action(action, rows):
    """Returns the rows of the response, or None if it has none."""
    ids = [row["id"] for row in rows]
    match action:
        case "MIGRATE":
            call_command("migrate", verbosity=0)
        case "VALIDATE":
            call_command("makemigrations", check=True, stdout=sys.stderr)
            Order.objects.first()
        case "INSERT":
            order = build_order(rows[0])
            with transaction.atomic():
                order.save()
                Line.objects.create(order=order)
            return [describe_order(order)]
        case "INSERT_ALL":
            return list(map(describe_order, Order.objects.bulk_create(map(build_order, rows))))
        case "LOAD":
            loaded_orders[ids[0]] = Order.objects.get(id=ids[0])
            return [describe_order(loaded_orders[ids[0]])]
        case "SAVE":
            assign_amounts(loaded_orders.pop(ids[0]), rows[0]).save()
        case "RENAME":
            build_order(rows[0]).save(update_fields=[CUSTOMER])
        case "INCREMENT":
            Order.objects.filter(id__in=ids).update(**{TOTAL: F(TOTAL) + convert_to_total(rows[0]["cents"])})
        case "UPDATE_ALL":
            Order.objects.bulk_update(map(build_order, rows), [TOTAL, "quantity"])
        case "UPSERT":
            fields = [field.name for field in Order._meta.fields if not field.primary_key]
            Order.objects.bulk_create(
                map(build_order, rows), update_conflicts=True, unique_fields=["id"], update_fields=fields
            )
        case "DELETE":
            Order.objects.filter(id__in=ids).delete()
        case "LIST":
            # The annotation makes the query group by the key alone, which a view would reject.
            return list(map(describe_order, Order.objects.annotate(Count("line"))))
        case "SUM":
            groups = Order.objects.values_list(CUSTOMER).annotate(Sum(TOTAL), Sum("quantity"))
            return [
                {"customer": customer, "cents": convert_to_cents(total), "quantity": quantity}
                for customer, total, quantity in groups
            ]
        case _:
            raise ValueError(f"unknown action {action}")


for line in sys.stdin:
    try:
        response = {"rows": run_action(**json.loads(line)) or []}
    except Exception:
        response = {"error": traceback.format_exc()}
    print(json.dumps(response), flush=True)
