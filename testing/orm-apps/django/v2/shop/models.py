from django.db import models

CUSTOMER, TOTAL = "customer_name", "total_cents"
convert_to_total = convert_to_cents = int


class Order(models.Model):
    customer_name = models.CharField(max_length=100, db_index=True)
    total_cents = models.BigIntegerField()
    quantity = models.IntegerField()
    currency = models.CharField(max_length=3)

    class Meta:
        db_table = "orders"
        constraints = [models.CheckConstraint(name="positive_cents", condition=models.Q(total_cents__gte=0))]


class Line(models.Model):
    order = models.ForeignKey(Order, models.CASCADE)
